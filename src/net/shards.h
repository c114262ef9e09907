// Shares the peers out among sockets, and the sockets among threads, which read and open their datagrams, and
// seal and send ours. A peer stays with one thread, so its datagrams keep their order although no thread ever
// waits for another. The number of threads follows the load (thread_demand.h). Without any, the caller's does
// it all.
#pragma once

#include <deque>
#include <thread>

#include "net/opener.h"
#include "net/resources.h"
#include "net/sealer.h"
#include "net/socket_group.h"
#include "net/thread_demand.h"

namespace tallyrun::net {

// One thread makes all calls.
class Shards {
 public:
  struct Taken {
    Opened opened;
    bool more_waiting = false;
  };

  // The threads call `wake` when there is something to take.
  Shards(std::function<void()> wake, SocketGroup& sockets, Opener::Surroundings surroundings,
         Complain complain);
  ~Shards();

  // Never fewer threads than before; it adds their sockets. If there can be no more sockets, it says why, and
  // goes on with those that it has.
  absl::Status set_resources(const Resources& resources, std::size_t socket_buffer_bytes);
  // Starts or ends threads, if it is time to.
  void follow_load(Instant now);
  // Readable when there is something to take. Negative while there are threads.
  int descriptor() const;

  // As Sealer's.
  void add(const Way& way, const LazyBytes& datagrams, std::size_t size);
  void flush();
  // What has arrived, or its beginning. Never waits. It lasts until the next call.
  Taken take();

 private:
  class Worker;
  class AnyReadable;

  enum class Left { kNothingCame, kNothing, kMore };  // in the sockets

  void stop_threads();
  void start_threads(std::size_t count);
  void drain();
  void receive(UdpSocket& socket, Inbox& inbox, Opener& opener);
  Left read(UdpSocket& socket, Inbox& inbox, Opener& opener);
  Left read_sockets(std::size_t first, std::size_t step, Inbox& inbox);
  void hand_over(Opened opened);

  const std::function<void()> wake_;
  SocketGroup& sockets_;
  const Opener::Surroundings surroundings_;
  const Complain complain_;
  Inbox own_inbox_;
  Opener own_opener_{surroundings_};  // of a node that may have no threads
  Sealer own_sealer_{{surroundings_.self}, sockets_[0], surroundings_.counters, complain_};
  Resources resources_;
  std::deque<Opener> openers_;  // of any other: one for each socket
  Left left_by_caller_ = Left::kNothing;

  ThreadDemand demand_;
  Instant span_began_ = kLongAgo;
  Duration callers_time_{}, workers_time_{};  // on a core, until then
  bool caller_caught_up_ = false;             // since then

  std::mutex mutex_;
  std::deque<Opened> queue_;
  std::atomic<std::size_t> queued_bytes_ = 0;  // beyond the limit, the sockets' buffers fill
  std::unique_ptr<AnyReadable> any_readable_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace tallyrun::net

// Shares the peers out among shards. Each has a socket, opens its peers' datagrams, and seals and sends ours.
// One thread at a time serves a shard, so a peer's datagrams keep their order. If its own thread is late,
// another steps in. The number of threads at work follows the load (thread_demand.h). Without any, the
// caller's does it all.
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
  // Lets more or fewer threads work, if it is time to.
  void follow_load(Instant now);
  // Readable when there is something to take. Negative while threads work.
  int descriptor() const;

  // As Sealer's.
  void add(const Way& way, const LazyBytes& datagrams, std::size_t size);
  void flush();
  // Flushed, and left to the threads. Nothing while none work.
  std::optional<std::size_t> unsent_bytes() const;
  // What has arrived, or its beginning. Never waits. It lasts until the next call.
  Taken take();

 private:
  class Worker;
  class AnyReadable;

  struct Shard {
    Shard(Shards& all, std::size_t index);

    UdpSocket& socket;
    Sealer sealer;
    std::mutex reading;
    Opener opener;
    std::atomic<Instant> attended_at = kLongAgo;  // by its own thread
  };

  enum class Left { kNothingCame, kNothing, kMore };  // in the sockets, or the sealers

  void end_threads();
  void set_threads_at_work(std::size_t count);
  void on_queued(std::size_t shard);
  void drain();
  void receive(UdpSocket& socket, Inbox& inbox, Opener& opener);
  Left read(UdpSocket& socket, Inbox& inbox, Opener& opener);
  // These serve every `step`th shard from the `first` on, and any other whose own thread is late.
  Left read_shards(std::size_t first, std::size_t step, Inbox& inbox);
  Left send_for_shards(std::size_t first, std::size_t step);
  void hand_over(Opened opened);

  const std::function<void()> wake_;
  SocketGroup& sockets_;
  const Opener::Surroundings surroundings_;
  const Complain complain_;
  Inbox own_inbox_;
  Opener own_opener_{surroundings_};  // of a node that may have no threads
  Sealer own_sealer_{{surroundings_.self}, sockets_[0], surroundings_.counters, complain_};
  Resources resources_;
  std::deque<Shard> shards_;  // of any other
  Left left_by_caller_ = Left::kNothing;

  ThreadDemand demand_;
  Instant span_began_ = kLongAgo;
  Duration callers_time_{}, workers_time_{};  // on a core, until then
  bool caller_caught_up_ = false;             // since then

  std::mutex mutex_;
  std::deque<Opened> queue_;
  std::atomic<std::size_t> queued_bytes_ = 0;  // beyond the limit, the sockets' buffers fill
  std::unique_ptr<AnyReadable> any_readable_;
  // The first so many workers. The others sleep, since ending a thread would mean waiting for it.
  std::atomic<std::size_t> threads_at_work_ = 0;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace tallyrun::net

// Shares the peers out among threads, which read and open their datagrams, and seal and send ours. A peer
// stays with one, so its datagrams keep their order although no thread ever waits for another. Without
// threads, the caller's does it all.
#pragma once

#include <deque>
#include <thread>

#include "net/opener.h"
#include "net/resources.h"
#include "net/sealer.h"
#include "net/socket_group.h"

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
  bool has_threads() const { return !shards_.empty(); }

  // As Sealer's.
  void add(const Way& way, const LazyBytes& datagrams, std::size_t size);
  void flush();
  // What has arrived, or its beginning. Never waits. Without threads, it lasts until the next call.
  Taken take();

 private:
  class Shard;

  void drain();
  void hand_over(Opened opened);

  const std::function<void()> wake_;
  SocketGroup& sockets_;
  const Opener::Surroundings surroundings_;
  const Complain complain_;
  Inbox own_inbox_;
  Opener own_opener_{surroundings_};
  Sealer own_sealer_{{surroundings_.self}, sockets_[0], surroundings_.counters, complain_};
  Resources resources_;

  std::mutex mutex_;
  std::deque<Opened> queue_;
  std::atomic<std::size_t> queued_bytes_ = 0;  // beyond the limit, the sockets' buffers fill
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace tallyrun::net

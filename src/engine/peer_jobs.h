// Gives each peer's jobs their turns at the workers. A question of a few bytes can cost the reading and
// hashing of the largest block, and nobody knows that beforehand. So a peer has only a few jobs with the
// workers at a time, and its others wait here, where they delay nobody else.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/ids.h"
#include "custody/interface/workers.h"

namespace tallyrun::engine {

class PeerJobs final : public custody::Workers {
 public:
  // Each peer has a queue for each, so that neither its catching up nor its questions hold up what it tells.
  enum class Purpose { kRepair, kQuestion, kNews };

  explicit PeerJobs(custody::Workers& workers) : workers_{workers} {}

  // The reads and the bulk work that `action` begins are charged to the peer.
  template <typename Action>
  void on_behalf_of(MemberId peer, Purpose purpose, Action action) {
    client_ = Client{peer, purpose};
    action();
    client_.reset();
  }
  // The jobs that have not ended. None is ever dropped, so the caller bounds what it begins.
  std::size_t backlog(MemberId peer, Purpose purpose) const;

  void run(custody::Executor executor, custody::Job job) override;
  void post(custody::Completion completion) override { workers_.post(std::move(completion)); }
  bool would_sync_follow_append() const override { return workers_.would_sync_follow_append(); }

 private:
  using Client = std::pair<MemberId, Purpose>;
  // Reads of the origin log have queues of their own, so that they never wait for the other disk.
  using Line = std::pair<Client, bool>;
  struct Queue {
    std::deque<std::pair<custody::Executor, custody::Job>> waiting;
    std::size_t running = 0;
  };

  void hand_over(Line line);

  custody::Workers& workers_;
  std::optional<Client> client_;
  std::map<Line, Queue> queues_;  // those with a backlog
};

}  // namespace tallyrun::engine

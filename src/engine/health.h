// What a node tells its operator and its readers of the streams on which it may lack committed batches. It is
// healthy only if there is none.
#pragma once

#include "engine/parts.h"

namespace tallyrun::engine {

class Health {
 public:
  explicit Health(const Parts& parts) : parts_{parts}, context_{parts.context} {}

  void tick(Instant now);

  std::vector<MemberId> streams_behind() const;
  // Of one of those: it stands still.
  bool is_stalled(MemberId origin, Instant now) const;
  bool has_long_been_behind(MemberId origin, Instant now) const;
  // Whether this node's copy, empty or old, may lie below a floor that it has had no time to fetch.
  bool may_jump(MemberId origin, Instant now) const;

 private:
  struct Progress {
    Instant behind_since, moved_at;
  };

  bool is_behind(MemberId origin) const;

  const Parts& parts_;
  const custody::Context& context_;
  std::map<MemberId, Progress> behind_;  // by origin, as of the last tick
  std::set<MemberId> damaged_;
  std::optional<Instant> started_at_, heard_majority_at_;
  // After a start it also waits for what each origin says that it has saved, since its readers may have had
  // that. But not for long: the word may be false.
  bool awaits_origins_ = true;
};

}  // namespace tallyrun::engine

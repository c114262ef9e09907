// Runs custody's parts in order, and hands each event to the parts that it concerns.
#pragma once

#include "engine/end_inquiry.h"
#include "engine/gate.h"
#include "engine/inbox.h"
#include "engine/status.h"

namespace tallyrun::engine {

class Coordinator {
 public:
  Coordinator(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened, Instant now);

  void follow_roster(Instant now);
  void advance(Instant now);
  void carry_out(multicast::Actions& actions, Instant now);
  Instant next_deadline() const;

  Parts& parts() { return parts_; }
  Service& service() { return service_; }
  const Health& health() const { return health_; }
  const Gate& gate() const { return gate_; }
  custody::Status status(std::span<const MemberId> origins, Instant now) const {
    return status_of(parts_, service_, notes_, health_, origins, now);
  }

 private:
  Parts::Events events();
  void follow_end(const ledger::Member& member, Instant now);
  void follow_commits(Instant now);
  void offer_own_stream(Instant now);
  void tick(Instant now);
  void trim(Instant now);
  custody::Checkpoints::Haste haste_to_trim(Instant now) const;
  std::uint64_t log_missing() const;
  void tell_of_absent(Instant now);
  void serve(multicast::Read read);
  void on_note(MemberId peer, const custody::Note& note, Instant now);
  void on_growth(MemberId origin, const ledger::Tip& end);

  Parts parts_;
  const custody::Context& context_ = parts_.context;
  custody::Outbox& outbox_ = parts_.outbox;
  Service service_{parts_};
  Notes notes_;
  Disputes disputes_{parts_};
  EndInquiry end_inquiry_{parts_};
  Health health_{parts_};
  Hindsight hindsight_{parts_};
  Gate gate_{parts_, service_, health_, hindsight_};
  Inbox inbox_{parts_, service_, disputes_, hindsight_};
  Instant started_at_, tick_at_, commit_awaited_at_ = kLongAgo;
  std::vector<MemberId> absent_;  // as last told
  bool served_ = false;           // as the feed was told
};

}  // namespace tallyrun::engine

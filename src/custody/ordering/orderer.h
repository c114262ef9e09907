// Runs the rule of `order` over this node's committed streams, logs its cuts, and saves what a voter has to
// say. It does nothing until a roster turns the order on, and says nothing until that is stored.
#pragma once

#include "custody/checking/branches.h"
#include "custody/committing/commits.h"
#include "custody/ordering/cut_fetcher.h"
#include "custody/ordering/transcript.h"
#include "custody/saving/saver.h"
#include "custody/talking/rosters.h"
#include "order/voter.h"

namespace tallyrun::custody {

// The height after which that roster begins the order.
order::Height start_in(const ledger::Roster& roster, MemberId origin);

class Orderer {
 public:
  Orderer(const Context& context, Outbox& outbox, Random& random, Downloads& downloads, Saver& saver,
          const Commits& commits, const Branches& branches, const Rosters& rosters, CutLog& log)
      : context_{context},
        outbox_{outbox},
        saver_{saver},
        commits_{commits},
        branches_{branches},
        rosters_{rosters},
        log_{log},
        stable_{context, commits, log},
        fetcher_{context,
                 outbox,
                 random,
                 downloads,
                 log,
                 stable_,
                 std::bind_front(&Orderer::on_skipped, this),
                 [this] { is_store_due_ = true; }} {}

  CutFetcher& fetcher() { return fetcher_; }

  void follow_roster();
  void on_stored(const Stored& stored);
  void on_growth(MemberId origin, const ledger::Tip& end);
  void on_echo(MemberId voter, const Echo& echo, Instant now);
  // A commit point has moved.
  void wake() { has_news_ = true; }
  // For the block that is being closed.
  Bytes take_entry();

  void poll(bool may_save, Instant now);
  void tick(Instant now);
  Instant next_deadline() const;
  // No block above this height may be trimmed.
  order::Height needs_above(MemberId origin) const;
  std::optional<OrderStatus> status(Instant now) const;

 private:
  struct Running {
    Running(const Context& context, const order::Cut& start, std::function<void()> on_read)
        : rule{start},
          voter{std::in_place, context.self, rule},
          transcript{context, rule, std::move(on_read)} {}

    order::Rule rule;
    std::optional<order::Voter> voter;  // made anew with the rule
    Transcript transcript;
  };

  void resume(order::Page page);
  Bytes resumption() const;
  void restart_at(const order::Cut& cut);
  void on_skipped(const order::Cut& cut);
  bool is_on() const { return running_ && !is_astray_ && rosters_.stored_position().version >= begun_in_; }
  std::vector<MemberId> lacked_streams() const;
  std::vector<MemberId> unshared_streams() const;
  order::Counts committed_batches(const std::vector<MemberId>& but_for = {}) const;
  std::string explain_wait(Instant now) const;
  std::string explain_forks() const;
  void decide();
  void vote(Instant now);
  void send_echo();
  void store_cuts(Instant now);

  const Context& context_;
  Outbox& outbox_;
  Saver& saver_;
  const Commits& commits_;
  const Branches& branches_;
  const Rosters& rosters_;
  CutLog& log_;
  StableCut stable_;
  CutFetcher fetcher_;
  std::optional<Running> running_;
  std::uint64_t begun_in_ = 0;  // the roster's version
  order::Counts awaited_;       // they were committed at that time, and no cut has them all
  Instant awaited_since_ = kNever, warned_of_ = kNever;
  Instant had_blocks_at_ = kNever;
  bool is_astray_ = false;  // it has a cut that the governors have gone on without
  bool has_news_ = false;
  Instant polled_at_ = kLongAgo;
  order::Entry unsaved_;
  Instant save_at_ = kNever;
  bool may_save_ = false, is_store_due_ = false;
  Instant store_at_ = kLongAgo;  // kNever while a write is under way
};

}  // namespace tallyrun::custody

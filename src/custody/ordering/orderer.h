// Runs the rule of `order` over this node's committed streams, logs its cuts, and saves what a voter has to
// say. It does nothing until a roster turns the order on, and says nothing until that is stored.
#pragma once

#include "custody/checking/branches.h"
#include "custody/committing/commits.h"
#include "custody/ordering/cut_debt.h"
#include "custody/ordering/cut_fetcher.h"
#include "custody/ordering/standstill.h"
#include "custody/ordering/transcript.h"
#include "custody/saving/saver.h"
#include "custody/talking/rosters.h"
#include "custody/trimming/ages.h"
#include "custody/trimming/floors.h"
#include "order/voter.h"

namespace tallyrun::custody {

class Orderer {
 public:
  Orderer(const Context& context, Outbox& outbox, Random& random, Downloads& downloads, Saver& saver,
          const Commits& commits, const Branches& branches, const Rosters& rosters, const Floors& floors,
          const Ages& ages, const Standstill& standstill, CutLog& log)
      : context_{context},
        outbox_{outbox},
        saver_{saver},
        commits_{commits},
        branches_{branches},
        rosters_{rosters},
        floors_{floors},
        ages_{ages},
        standstill_{standstill},
        log_{log},
        stable_{context, commits, log},
        fetcher_{context,
                 outbox,
                 random,
                 downloads,
                 log,
                 stable_,
                 {.on_ahead = std::bind_front(&Orderer::skip_to, this),
                  .on_filled = std::bind_front(&Orderer::on_filled, this),
                  .on_contradicted = std::bind_front(&Orderer::on_contradicted, this)}} {}

  CutFetcher& fetcher() { return fetcher_; }
  CutDebt& debt() { return debt_; }

  void follow_roster();
  void on_stored(const Stored& stored);
  void on_growth(MemberId origin, const ledger::Tip& end);
  void on_echo(MemberId voter, const Echo& echo, Instant now);
  // A commit point has moved.
  void wake() { has_news_ = true; }
  // For the block that is being closed.
  Bytes take_entry();

  void poll(bool may_save, Instant now);
  void tick(absl::FunctionRef<std::vector<MemberId>()> streams_behind, Instant now);
  Instant next_deadline() const;
  // No block above this height may be trimmed.
  order::Height needs_above(MemberId origin) const;
  // Other members may have cuts that this node has yet to store.
  bool lacks_cuts() const { return running_ && (log_.is_astray() || debt_.is_open()); }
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

  void resume(const Resumptions& resumptions);
  Bytes resumption() const;
  void restart_at(const order::Cut& cut);
  void skip_to(const order::Page& page);
  void on_filled(Instant now);
  void on_contradicted(const order::Page& page);
  void go_astray(std::uint64_t agreed, std::string_view cause);
  bool is_on() const { return running_ && rosters_.stored_position().version >= begun_in_; }
  bool may_go_on() const { return is_on() && !log_.is_astray() && !standstill_.holds(); }
  std::vector<MemberId> lacked_streams() const;
  std::vector<MemberId> given_up_streams() const;
  std::vector<MemberId> unshared_streams() const;
  order::Counts committed_batches(const std::vector<MemberId>& but_for = {}) const;
  std::string explain_wait(Instant now) const;
  std::string explain_lack(Instant now) const;
  std::string explain_forks() const;
  void decide();
  void vote(Instant now);
  void send_echo();
  void watch(Instant now);
  void repeat_word(Instant now);
  void store_cuts();
  void tidy_cuts(Instant now);

  const Context& context_;
  Outbox& outbox_;
  Saver& saver_;
  const Commits& commits_;
  const Branches& branches_;
  const Rosters& rosters_;
  const Floors& floors_;
  const Ages& ages_;
  const Standstill& standstill_;
  CutLog& log_;
  StableCut stable_;
  CutFetcher fetcher_;
  CutDebt debt_{context_, outbox_, log_};
  std::optional<Running> running_;
  std::uint64_t begun_in_ = 0;                    // the roster's version
  std::optional<order::Generation> marked_from_;  // earlier cuts are stored without their marks
  order::Counts awaited_;                         // they were committed at that time, and no cut has them all
  Instant awaited_since_ = kNever, warned_of_ = kNever;
  Instant had_blocks_at_ = kNever;
  Instant current_at_ = kNever;  // for the first time
  bool may_offer_resumption_ = false;
  bool abstains_ = false;
  bool has_news_ = false;
  Instant polled_at_ = kLongAgo;
  order::Entry unsaved_;
  Instant save_at_ = kNever;
  bool may_save_ = false;
  bool is_storing_ = false, is_tidying_ = false;
  absl::Status stored_;  // by the last attempt
  Instant tidy_at_ = kLongAgo;
};

}  // namespace tallyrun::custody

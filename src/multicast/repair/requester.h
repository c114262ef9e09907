// Asks for what is missing, from one lost datagram to hours of absence, at the rate that the downlink
// has to spare beside the live streams.
#pragma once

#include "base/random.h"
#include "measure/meter.h"
#include "multicast/assembly/reassembler.h"
#include "multicast/repair/holders.h"
#include "multicast/repair/refetcher.h"
#include "multicast/wire/pacer.h"

namespace tallyrun::multicast {

class Requester {
 public:
  Requester(const Context& context, Reassembler& reassembler, Refetcher& refetcher, Outbox& outbox,
            Random& random)
      : context_{context},
        outbox_{outbox},
        random_{random},
        reassembler_{reassembler},
        refetcher_{refetcher},
        holders_{context, random} {}

  void on_group() { holders_.on_group(); }
  // Answers are late by the queue on our downlink.
  void set_downlink(Rate for_repairs, Duration queue, Instant now) {
    // Holders probably have as little memory as we do, and would refuse most of what came faster.
    const Rate servable =
        Rate::of(static_cast<double>(context_.memory_for_repairs()), context_.timing.receipt_interval());
    pacer_.set_rate(std::min(for_repairs, servable), context_.timing.request_credit(), now);
    downlink_queue_ = queue;
  }
  // What a late host can afford, in datagrams.
  void set_host(Rate affordable) { affordable_ = affordable; }
  void on_answer(MemberId from, const ChunkRun& chunk, Instant now);
  // For an answer that the refetcher has taken.
  void on_refetched(MemberId from, const ChunkRun& chunk, Instant now);
  void on_lack(MemberId from, const Lack& lack, Instant now);

  void poll(Instant now);
  Instant next_deadline() const { return due_; }
  // Missing bytes that wait their turn to be asked for.
  std::uint64_t backlog_bytes() const { return backlog_bytes_; }

  // How fast it has lately been asking.
  Rate asking(Instant now) const { return asked_.rate(now); }

 private:
  struct Want {
    Holders::Need need;
    Gaps* gaps = nullptr;
    Offset wary_end = 0;    // below it, only verified bytes will do
    Offset room_end = 0;    // from there on, there would be no memory for an answer
    bool is_urgent = true;  // its small gaps are losses, and go before any backlog
    bool in_vain = false;   // an earlier gap has been refused again and again
    Offset next = 0;        // where the search for a large gap that is due goes on
  };

  void earn_requests(MemberId origin, Instant now);
  void charge_waste(std::uint64_t bytes, Instant now);
  std::vector<Want> wants(Instant now);
  // Asks for the small gaps that are due. True if large ones are due too.
  bool survey(Want& want, std::size_t visits_max, Instant now);
  bool has_credit_for(double debt, Instant now) const;
  Instant credit_due() const;
  // The streams take turns. Leaves those that are still waiting when the pacer's credit ends.
  void ask_large(std::vector<Want>& wants, Instant now);
  bool is_starved(const Want& want, const Gap& gap, Instant now) const;
  bool ask_next_large(Want& want, Instant now);
  bool ask(const Want& want, Gap gap, Instant now);
  Range with_adjoining(const Gaps& gaps, Range gap, Instant now) const;
  Request pay_for_request(MemberId holder, const Holders::Need& need, Range range, Instant now);
  std::uint64_t request_bytes(MemberId holder) const;
  Duration patience_with(MemberId holder, const Gap& gap, Instant now) const;
  void put_off(Gap& gap, bool holder_busy, Instant now);
  bool is_due(const Gap& gap, Instant now) const { return gap.due <= now || holders_.has_passed_over(gap); }
  bool is_small(const Gap& gap) const {
    return gap.range.size() <= kSmallDatagrams * context_.datagram_bytes;
  }

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Reassembler& reassembler_;
  Refetcher& refetcher_;
  Holders holders_;
  Pacer pacer_;
  // Not the one that parity and announcements draw on, or they would spend what the answers have earned.
  RetryBudget budget_;
  MemberMap<std::uint64_t> bytes_owed_;  // by holder: asked for, and neither sent nor refused
  std::map<MemberId, int> answers_;      // by origin: those that filled a gap since the last scan
  Rate affordable_ = kUnlimited;
  Duration scan_spacing_{};
  measure::Meter asked_{200ms};
  Duration downlink_queue_{};
  Instant due_ = kNever;
  Instant scanned_ = kLongAgo;
  bool waits_for_credit_ = false;
  // The last scan has used them up. Then no small gap goes first, since any member can make those up.
  bool are_requests_scarce_ = false;
  std::size_t turn_ = 0;
  std::uint64_t backlog_bytes_ = 0;
};

}  // namespace tallyrun::multicast

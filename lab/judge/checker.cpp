#include "lab/judge/checker.h"

#include <fmt/format.h>

#include "absl/container/flat_hash_map.h"

namespace tallyrun::lab {
namespace {

class Checker {
 public:
  Checker(const Fates& fates, Report& report) : fates_{fates}, report_{report} {}

  void check_subscriber(std::size_t site) {
    std::vector<std::uint64_t> expected(fates_.sites(), kFirstSequence);
    std::vector<bool> seen(fates_.all().size());
    for (const Delivery& delivery : fates_.history().sites[site].deliveries) {
      const auto wrong = [&](const char* kind) {
        flag(kind,
             fmt::format("site {} got sequence {} of site {} (batch {}) at {:.3f} s", site, delivery.sequence,
                         delivery.origin, delivery.serial, to_seconds(delivery.seen.at)));
      };
      const auto index = fates_.identify(delivery);
      if (!index) wrong("wrong_bytes");
      if (delivery.origin >= fates_.sites()) continue;

      std::uint64_t& next = expected[delivery.origin];
      if (index && seen[*index]) {
        wrong("duplicate");
      } else if (delivery.sequence != next) {
        wrong(delivery.sequence > next ? "gap" : "reordering");
      }
      next = std::max(next, std::uint64_t{delivery.sequence} + 1);
      if (!index) continue;

      seen[*index] = true;
      const Fate& fate = fates_.all()[*index];
      const auto holder = holders_.try_emplace({delivery.origin, delivery.sequence}, delivery.serial).first;
      if (holder->second != delivery.serial) wrong("two_batches_one_sequence");
      if (fate.has_receipt() && !fate.moved_with_disk && fate.offer->sequence != delivery.sequence)
        wrong("sequence_not_as_in_receipt");
    }
  }

  void check_origin(std::size_t origin) {
    absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Serial> receipts;
    for (const Fate& fate : fates_.of(origin)) {
      const Offer& offer = *fate.offer;
      if (offer.outcome == Outcome::kUnknown) flag("unanswered", name(fate));
      if (offer.outcome == Outcome::kRefused && (fate.seen_by_peer() || fate.seen_at_origin)) {
        flag("refused_but_delivered", name(fate));
      }
      if (fates_.history().sites[origin].disk_watched) check_durable_first(fate);
      if (!fate.saved()) continue;
      if (fate.has_receipt() &&
          !receipts.try_emplace({offer.incarnation, offer.sequence}, fate.serial).second) {
        flag("two_receipts_one_sequence", name(fate));
      }
      check_everywhere(fate);
      check_receipt_first(fate);
    }
    for (const Failure& failure : fates_.history().sites[origin].failures) {
      flag("node_failed",
           fmt::format("site {} at {:.3f} s: {}", origin, to_seconds(failure.at), failure.what));
    }
  }

 private:
  void flag(const char* kind, const std::string& example) { report_.violations.add(kind, example); }

  void check_everywhere(const Fate& fate) {
    report_.moved_with_disk += fate.moved_with_disk ? 1 : 0;
    if (fate.lost_with_disk) {
      ++report_.lost_with_disk;
    } else if (fate.delivered == kNotYet) {
      flag("missing",
           name(fate) + (fate.seen_by_peer() ? " did not reach every site" : " reached no other site"));
    } else if (!fate.seen_at_origin) {
      flag("missing", name(fate) + " was not read at its own site");
    }
  }

  void check_durable_first(const Fate& fate) {
    if (fate.first.at < fate.durable) flag("seen_before_durable", name(fate));
    if (fate.saved_at() < fate.durable) flag("receipt_before_durable", name(fate));
  }

  // It is a violation only if a peer had the batch while its producer still found no receipt waiting, so a
  // late client cannot invent one. What a late client may have hidden is counted as undecided.
  void check_receipt_first(const Fate& fate) {
    if (!fate.seen_by_peer()) return;
    const Sighting receipt = fate.offer->answer;
    for (const Fates::Fault& fault : fates_.faults_at(fate.origin)) {
      if (fault.when.begin <= receipt.at && fate.offer->sent <= fault.when.end) return;
    }
    const Moment error = fates_.history().clock_error;
    if (fate.first.at + error < receipt.absent) {
      flag("seen_before_receipt", fmt::format("{}, by {:.1f} ms", name(fate),
                                              scoring::milliseconds_between(fate.first.at, receipt.absent)));
    } else if (fate.first.absent - error < receipt.at) {
      ++report_.order_undecided;
    }
  }

  const Fates& fates_;
  Report& report_;
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, Serial> holders_;  // by origin and sequence
};

}  // namespace

void check(const Fates& fates, Report& report) {
  Checker checker{fates, report};
  for (std::size_t site = 0; site < fates.sites(); ++site) {
    checker.check_subscriber(site);
    checker.check_origin(site);
  }
}

}  // namespace tallyrun::lab

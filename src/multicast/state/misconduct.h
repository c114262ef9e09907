// What this node holds against another member.
// Altered chunks and malformed datagrams are proof. The rest are only signs, which an honest member on a
// narrow path or a busy host shows too, or one that relays for a liar. They mark it as strained, and only for
// as long as they recur.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tallyrun::multicast {

struct Misconduct {
  // A relay that is shunned for the first time is tried again within half of this.
  static constexpr Duration kSignsLast = 60s;

  void on_malformed() { ++malformed_datagrams; }
  void distrust_until(Instant end) { unused_until = distrusted_until = end; }
  void shun_until(Instant end) { unused_until = end; }
  void on_altered(std::uint64_t chunks) { altered_chunks += chunks; }
  void on_bad_repair() { ++bad_repairs; }
  void on_false_chunk(Instant now) {
    ++false_chunks;
    strained_at = now;
  }
  void on_withheld(std::uint64_t chunks, Instant now) {
    withheld_chunks += chunks;
    strained_at = now;
  }
  void on_excess_request(Instant now) {
    ++excess_requests;
    strained_at = now;
  }
  void on_overstated(Instant now) { overstated_at = strained_at = now; }

  bool is_strained(Instant now) const { return now - strained_at < kSignsLast; }
  bool overstates_capacity(Instant now) const { return now - overstated_at < kSignsLast; }

  std::uint64_t altered_chunks = 0, malformed_datagrams = 0;
  std::uint64_t withheld_chunks = 0, excess_requests = 0;
  std::uint64_t false_chunks = 0;  // that it relayed or called verified
  std::uint64_t bad_repairs = 0;   // that were not asked for, or were passed on unverified and proved false
  Instant strained_at = kLongAgo, overstated_at = kLongAgo;
  Instant unused_until = kLongAgo;      // we give it nothing to relay
  Instant distrusted_until = kLongAgo;  // and we ignore what it relays for others
};

}  // namespace tallyrun::multicast

// Finds a relay that confirms chunks and then withholds or spoils them. No receiver can tell who had a
// chunk that never came, but in the end somebody asks the origin for it, and the origin knows.
#pragma once

#include <deque>

#include "multicast/state/conduct.h"

namespace tallyrun::multicast {

class RelayAudit {
 public:
  RelayAudit(const Context& context, Conduct& conduct) : context_{context}, conduct_{conduct} {}

  // In stream order.
  void on_assigned(MemberId relay, Range range, Instant now);
  void on_request(MemberId from, Range range);
  // If a relay has just been found to withhold: the part of the stream in which its recent chunks lie.
  Range poll(Instant now);

 private:
  struct Assignment {
    MemberId relay{};
    Range range;
    Instant at;
    bool failed = false;
    bool handed_back = false;
  };
  struct Record {
    double assigned = 0, failed = 0;
    // While most fail: when the first of those was assigned, and when the last was asked for.
    Instant failing_from = kNever, failing_until = kLongAgo;
    std::map<MemberId, Instant> complained_at;
    Duration term{};  // for which it was last shunned
    Instant term_ends = kLongAgo;

    void add(bool has_failed, Instant assigned_at);
  };

  // A relay that keeps handing chunks back, although by its own word it has room, overstates its capacity.
  struct Shortfall {
    double handed_back = 0;                      // the part of its last twenty or so assignments
    Instant since = kLongAgo, until = kLongAgo;  // the present spell of handing back many
  };

  std::deque<Assignment>::iterator first_within(Range range);
  Range span_given_to(MemberId relay) const;
  bool is_vouched_for(const Record& record, Instant now) const;
  bool judge(MemberId relay, Record& record, Instant now);
  void judge_capacity(const Assignment& assignment, Instant now);

  void shun(MemberId relay, Duration span, Instant now);

  const Context& context_;
  Conduct& conduct_;
  std::deque<Assignment> recent_;
  std::deque<MemberId> shunned_;
  Instant polled_at_ = kLongAgo;
  std::map<MemberId, Record> records_;
  std::map<MemberId, Shortfall> shortfalls_;
};

}  // namespace tallyrun::multicast

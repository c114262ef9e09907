// Answers an operator's four questions from one status. The command and the page both show these.
#pragma once

#include <array>
#include <string>

#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::api {

// From best to worst.
enum class Condition {
  kCurrent,
  kRelayed,
  kCongested,
  kStrained,
  kSuspect,
  kBehind,
  kCatchingUp,
  kAbsent,
  kNotStoring,
  kSilent,
  kStalled,
  kInvalid,
  kForked
};
enum class Concern { kNone, kWarning, kAlarm };

Condition condition_of(const v1::MemberStatus& member, const v1::NodeStatus& status);
Concern concern_of(Condition condition);
std::string_view name_of(Condition condition);

// It saves, and is current on every stream.
bool is_healthy(const v1::NodeStatus& status);

struct Answer {
  std::string_view question;
  std::string text;
  Concern concern = Concern::kNone;
};

// Is everyone current? What limits us now? Who is slow? Why was my batch refused?
std::array<Answer, 4> diagnose(const v1::NodeStatus& status);

// Stream bytes a second that this node saved or received between two statuses. Streams cannot grow faster
// than the optimum, so what arrives beyond it was saved earlier: it clears a backlog, and is no goodput.
struct Throughput {
  double goodput = 0, backlog = 0;
};
Throughput throughput_between(const v1::NodeStatus& before, const v1::NodeStatus& after);

}  // namespace tallyrun::api

// How a submission ends. docs/guarantees.md has the rules for retries.
#pragma once

#include <memory>
#include <variant>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "base/time.h"
#include "ledger/batch.h"

namespace tallyrun::custody {

enum class Reason {
  // RESOURCE_EXHAUSTED, with a hint. The batch is not saved.
  kNetworkBusy,  // the deadline came before the network had room
  kQueueFull,
  kDiskFull,
  kDiskSlow,
  kNoMajority,     // too few members are in touch for saving to be safe
  kNotReplicated,  // too few still store the stream
  // UNAVAILABLE, with a hint. No refusal: whether the batch is saved is unknown, so send it again.
  kRecovering,
  kDiskFailed,
  kStopping,
  kStandby,
  kUnchecked,  // its number is taken, and the node cannot say yet by which batch for good
  // ALREADY_EXISTS: a batch of this number is saved, too long ago for its receipt to be remembered.
  kAlreadySaved,
  // OUT_OF_RANGE: the number is too old to tell whether it was saved. This attempt saved nothing.
  kTooOld,
  // ABORTED: no batch of this number is saved, and none ever can be, for too many gaps lie above it.
  kOvertaken,
  // INVALID_ARGUMENT
  kBadSize,
  kConflict,  // another batch is saved under this number
  // PERMISSION_DENIED
  kUnknownProducer,
  kBadSignature,
  // FAILED_PRECONDITION
  kLeft,    // the member is leaving the roster, or has left it
  kHalted,  // this node's stream has forked
};
inline constexpr std::size_t kReasonCount = static_cast<std::size_t>(Reason::kHalted) + 1;

absl::StatusCode code_of(Reason reason);
std::string_view name_of(Reason reason);   // such as "network_busy"
std::string_view describe(Reason reason);  // for people

struct Refusal {
  Reason reason{};
  Duration retry_after{};  // zero if trying again is of no use
};

// A block is forwarded when every hold on it is gone. Only the holder can tell a late host from a late
// client. Drop it, on any thread but before the Workers are destroyed, once the receipt is written to the
// client.
using ForwardingHold = std::shared_ptr<const void>;

struct Saved {
  ledger::Receipt receipt;
  ForwardingHold hold;
  bool repeat = false;  // an earlier attempt brought the batch
};

using Outcome = std::variant<Saved, Refusal>;

// Callbacks run once, on the engine's thread, perhaps inside the call that was given them. They must not
// call the engine.
using OnOutcome = absl::AnyInvocable<void(Outcome)>;
using OnDone = absl::AnyInvocable<void(absl::Status)>;
using OnReceipt = absl::AnyInvocable<void(absl::StatusOr<ledger::Receipt>)>;

// How far a saved batch has spread.
enum class Level {
  kSaved,
  kHeldByMajority,  // synced by more than half of the members, the origin included; and of those that stay
  kDeliveredToAll,  // synced by every member, and offered to its subscribers
  kCommitted,       // synced by a quorum of the voters
};

}  // namespace tallyrun::custody

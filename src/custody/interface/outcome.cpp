#include "custody/interface/outcome.h"

namespace tallyrun::custody {
namespace {

struct Meaning {
  absl::StatusCode code;
  std::string_view name;
  std::string_view description;
};

Meaning meaning_of(Reason reason) {
  using enum absl::StatusCode;
  switch (reason) {
    case Reason::kNetworkBusy:
      return {kResourceExhausted, "network_busy", "the network had no room before the batch's deadline"};
    case Reason::kQueueFull:
      return {kResourceExhausted, "queue_full", "too many batches are waiting for the network"};
    case Reason::kDiskFull:
      return {kResourceExhausted, "disk_full", "the origin log's disk is full, or its files will not open"};
    case Reason::kDiskSlow:
      return {kResourceExhausted, "disk_slow", "the origin log's disk takes too long to sync"};
    case Reason::kNoMajority:
      return {kResourceExhausted, "no_majority", "the node is out of touch with a quorum of the voters"};
    case Reason::kNotReplicated:
      return {kResourceExhausted, "not_replicated",
              "a quorum of the voters stores no more of this node's stream"};
    case Reason::kRecovering:
      return {kUnavailable, "recovering", "the node has not recovered its stream yet; send the batch again"};
    case Reason::kDiskFailed:
      return {kUnavailable, "disk_failed", "the origin log's disk has failed; the node needs a restart"};
    case Reason::kStopping:
      return {kUnavailable, "stopping", "the node is stopping; send the batch again"};
    case Reason::kStandby:
      return {kUnavailable, "standby",
              "another node of this member is in service; send the batch to that one"};
    case Reason::kUnchecked:
      return {kUnavailable, "unchecked", "the batch may be saved already; send it again"};
    case Reason::kAlreadySaved:
      return {kAlreadyExists, "already_saved",
              "some batch of this number is saved, too long ago to tell whether it is this one"};
    case Reason::kTooOld:
      return {kOutOfRange, "too_old", "the producer's sequence is too old to tell whether it was saved"};
    case Reason::kOvertaken:
      return {kAborted, "overtaken",
              "the number was never saved, but is too old now; sign the batch under a new one"};
    case Reason::kBadSize:
      return {kInvalidArgument, "bad_size", "the payload is empty or too large"};
    case Reason::kConflict:
      return {kInvalidArgument, "conflict", "another batch is saved under this producer's sequence"};
    case Reason::kUnknownProducer:
      return {kPermissionDenied, "unknown_producer", "the producer is not in the roster, or is revoked"};
    case Reason::kBadSignature:
      return {kPermissionDenied, "bad_signature", "the producer's signature is wrong"};
    case Reason::kLeft:
      return {kFailedPrecondition, "left",
              "this member is leaving the network or has left, and saves no more"};
    case Reason::kHalted:
      break;
  }
  return {kFailedPrecondition, "halted", "this node's stream has forked"};
}

}  // namespace

absl::StatusCode code_of(Reason reason) { return meaning_of(reason).code; }
std::string_view name_of(Reason reason) { return meaning_of(reason).name; }
std::string_view describe(Reason reason) { return meaning_of(reason).description; }

}  // namespace tallyrun::custody

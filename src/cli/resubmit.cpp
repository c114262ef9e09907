// Offers a node the intact batches of an origin log that was moved aside, or of orphans that were set aside.
// They are sent as their producers signed them, so no key is needed, and none is saved twice.
//
// Success lets the operator delete the last copy. So it takes every place in which a saved batch can lie, and
// that all of them are committed. A refusal lets a payload be signed again, so it takes the node's verdict.
#include <fmt/core.h>

#include <fstream>
#include <thread>

#include "api/wording.h"
#include "base/try.h"
#include "cli/doubts.h"
#include "cli/put.h"
#include "cli/target.h"
#include "custody/keeping/orphan_files.h"
#include "ledger/boundary.h"
#include "ledger/checkpoint.h"
#include "ledger/roster_file.h"
#include "rpc/convert.h"
#include "store/salvage.h"

namespace tallyrun::cli {
namespace {

struct Options {
  Target target;
  std::string directory;
  std::filesystem::path extract_to;
  ledger::Sequence from = ledger::kFirstSequence;
  double timeout_seconds = 60;
};

absl::StatusOr<ledger::Roster> roster_at(const client::Node& node) {
  const absl::StatusOr<v1::GetRosterResponse> answer = node.roster();
  TALLYRUN_TRY(answer);
  return ledger::parse_roster_toml(answer->roster_toml(), "the node's roster");
}

// What a stream can still deliver: no governors' floor has given it up, and it lies before the end.
struct Bounds {
  ledger::Sequence given_up_until = ledger::kFirstSequence;
  std::optional<ledger::Sequence> end;
};

absl::StatusOr<Bounds> bounds_of(const client::Node& node, MemberId origin) {
  const absl::StatusOr<ledger::Roster> roster = roster_at(node);
  TALLYRUN_TRY(roster);
  Bounds bounds;
  for (const ledger::Roster* step : roster->chain()) {
    const ledger::Member* member = step->find_present_or_former(origin);
    if (member == nullptr) continue;
    const ledger::Checkpoint floor = ledger::parse_checkpoint(member->floor).value_or(ledger::Checkpoint{});
    bounds.given_up_until = std::max(bounds.given_up_until, floor.tip.next_sequence);
  }
  if (const auto end = ledger::Withdrawals::of(*roster, origin).end) bounds.end = end->tip.next_sequence;
  return bounds;
}

// Any other would refuse even the batches that are committed.
absl::Status check_is_origin(const client::Node& node, MemberId origin) {
  const absl::StatusOr<v1::NodeStatus> status = node.status();
  TALLYRUN_TRY(status);
  if (status->member() == index_of(origin)) return absl::OkStatus();
  return absl::FailedPreconditionError("these batches are another member's; run this at the node of " +
                                       api::member_name(*status, index_of(origin)));
}

class Resubmitter {
 public:
  Resubmitter(const Options& options, const client::Node& node)
      : options_{options}, node_{node}, doubts_{node} {}

  absl::Status offer(const store::StoredBlock& block) {
    origin_ = block.header.origin;
    ledger::Sequence sequence = block.header.first_sequence;
    for (const ledger::Batch& batch : block.batches) {
      if (sequence >= options_.from) TALLYRUN_TRY(offer(batch, sequence));
      ++sequence;
    }
    saved_ += doubts_.clear_if_in_stream(block);
    return absl::OkStatus();
  }

  void settle_doubts() {
    for (const auto& [old_sequence, finding] : std::exchange(doubts_, Doubts{node_}).look_up()) {
      if (finding == Doubts::Finding::kSaved) ++saved_;
      if (finding == Doubts::Finding::kOther) refuse(old_sequence, "another batch is saved under its number");
      if (finding == Doubts::Finding::kUnknown)
        miss(old_sequence, "its number is old, and was not found in the stream");
    }
  }

  // A receipt is one disk, and that node may be cut off or replaced. A closed stream commits no more.
  absl::Status await_commit() const {
    if (bounds_ && bounds_->end) return absl::OkStatus();
    for (const auto& [incarnation, receipt] : last_receipts_) {
      const absl::Status status = node_.await(receipt, v1::LEVEL_COMMITTED);
      if (status.ok() || absl::IsOutOfRange(status)) continue;  // or trimmed
      return absl::UnavailableError(
          fmt::format("batch {} is not committed yet ({}); keep {}, and run this again", receipt.sequence,
                      std::string{status.message()}, options_.directory));
    }
    return absl::OkStatus();
  }

  std::uint64_t saved() const { return saved_; }
  std::uint64_t refused() const { return refused_; }
  std::uint64_t unknown() const { return unknown_; }

 private:
  void refuse(ledger::Sequence old_sequence, const std::string& why) {
    ++refused_;
    put("batch {} is refused: {}\n", old_sequence, why);
  }

  void miss(ledger::Sequence old_sequence, std::string_view why) {
    ++unknown_;
    put("batch {} may be missing: {}\n", old_sequence, why);
  }

  static bool may_pass(const grpc::Status& status) {
    return status.error_code() == grpc::UNAVAILABLE || status.error_code() == grpc::RESOURCE_EXHAUSTED ||
           status.error_code() == grpc::DEADLINE_EXCEEDED;
  }

  // With a receipt, or the node's refusal, whose details are its reason. Any other failure says nothing of
  // the batch.
  absl::StatusOr<grpc::Status> submit(const ledger::Batch& batch, v1::Receipt& receipt) {
    v1::SubmitRequest request;
    *request.mutable_batch() = rpc::to_message(batch);
    const auto deadline = std::chrono::system_clock::now() + from_seconds(options_.timeout_seconds);
    for (;; std::this_thread::sleep_for(100ms)) {
      grpc::ClientContext context;
      context.set_deadline(deadline);
      client::finish_reconnecting(*node_.channel());
      grpc::Status status = v1::Submission::Stub{node_.channel()}.Submit(&context, request, &receipt);
      if (status.ok()) return status;
      const auto& trailers = context.GetServerTrailingMetadata();
      if (const auto reason = trailers.find("reason"); !may_pass(status) && reason != trailers.end())
        return grpc::Status{
            status.error_code(), status.error_message(), {reason->second.begin(), reason->second.end()}};
      if (!may_pass(status) || std::chrono::system_clock::now() + 200ms >= deadline)
        return absl::UnavailableError(status.error_message());
    }
  }

  absl::Status accept(const v1::Receipt& message, ledger::Sequence old_sequence) {
    const absl::StatusOr<ledger::Receipt> receipt = rpc::from_message(message);
    TALLYRUN_TRY(receipt);
    ++saved_;
    ledger::Receipt& last = last_receipts_.try_emplace(receipt->incarnation, *receipt).first->second;
    if (receipt->sequence > last.sequence) last = *receipt;
    if (receipt->sequence != old_sequence) put("batch {} is now batch {}\n", old_sequence, receipt->sequence);
    return absl::OkStatus();
  }

  absl::Status offer(const ledger::Batch& batch, ledger::Sequence old_sequence) {
    v1::Receipt receipt;
    const absl::StatusOr<grpc::Status> answer = submit(batch, receipt);
    if (!answer.ok()) {
      return absl::UnavailableError(
          fmt::format("batch {} has no answer yet ({}); keep the directory, and run this again", old_sequence,
                      std::string{answer.status().message()}));
    }
    const grpc::Status& status = *answer;
    const bool is_old =
        status.error_code() == grpc::ALREADY_EXISTS || status.error_code() == grpc::OUT_OF_RANGE;
    // Only now, since a node that is starting may lack the roster.
    if (!bounds_) {
      TALLYRUN_TRY(check_is_origin(node_, origin_));
      const absl::StatusOr<Bounds> bounds = bounds_of(node_, origin_);
      TALLYRUN_TRY(bounds);
      bounds_ = *bounds;
    }
    const Bounds& bounds = *bounds_;
    if (status.ok() ? receipt.sequence() < bounds.given_up_until
                    : is_old && old_sequence < bounds.given_up_until) {
      miss(old_sequence, "it lies below the governors' floor");
    } else if (status.ok() && bounds.end && receipt.sequence() >= *bounds.end) {
      refuse(old_sequence, "this member was removed, and its stream is closed before that batch");
    } else if (status.ok()) {
      return accept(receipt, old_sequence);
    } else if (is_old) {
      doubts_.add(batch, old_sequence);
    } else if (status.error_details() == "left" && !bounds.end) {
      miss(old_sequence,
           "this member is leaving, and saves it only if a node hands it back; fail back, or have the "
           "governors apply `tallyrun roster leave --cancel`");
    } else {
      refuse(old_sequence, status.error_message());
    }
    return absl::OkStatus();
  }

  const Options& options_;
  const client::Node& node_;
  Doubts doubts_;
  MemberId origin_{};
  std::optional<Bounds> bounds_;
  std::map<ledger::Incarnation, ledger::Receipt> last_receipts_;
  std::uint64_t saved_ = 0, refused_ = 0, unknown_ = 0;
};

// A retired key will do, since this is only to find damage.
bool is_signed(const ledger::Block& block, const ledger::Roster& roster) {
  const ledger::Member* origin = roster.find_present_or_former(block.header.origin);
  if (origin == nullptr) return false;
  std::vector<ledger::PublicKey> keys = origin->keys;
  for (const ledger::RetiredKey& retired : origin->retired_keys) keys.push_back(retired.key);
  return hash_block(roster.network, block).signed_by(keys);
}

absl::StatusOr<std::vector<ledger::Block>> intact_blocks_of(const std::string& path, const Slice& parcel,
                                                            const Options& options) {
  std::vector<ledger::Block> blocks = custody::blocks_of(parcel);
  if (custody::matches_its_name(path, parcel.view())) return blocks;
  if (blocks.empty()) {
    if (path == options.directory) return absl::InvalidArgumentError(path + " is no file of orphans");
    return blocks;
  }
  put(stderr, "tallyrun: the file is damaged or renamed; checking its blocks with the node's roster\n");
  const absl::StatusOr<client::Node> node = options.target.connect(from_seconds(options.timeout_seconds));
  TALLYRUN_TRY(node);
  const absl::StatusOr<ledger::Roster> roster = roster_at(*node);
  TALLYRUN_TRY(roster);
  std::erase_if(blocks, [&](const ledger::Block& block) { return !is_signed(block, *roster); });
  return blocks;
}

struct Found : store::Salvage {
  // A log is moved aside because of its damage, but damage in a file of orphans is news.
  absl::Status orphans_are_whole;
};

absl::Status salvage_orphans(const std::string& path, const Options& options,
                             const ledger::NetworkId& network, const store::Salvager& salvager,
                             Found& found) {
  const absl::StatusOr<Slice> parcel = custody::read_parcel(store::posix_file_system(), path);
  TALLYRUN_TRY(parcel);
  const absl::StatusOr<std::vector<ledger::Block>> blocks = intact_blocks_of(path, *parcel, options);
  TALLYRUN_TRY(blocks);
  salvager.on_break();
  std::size_t damaged_bytes = parcel->size();
  for (const ledger::Block& block : *blocks) {
    damaged_bytes -= block.bytes.size();
    TALLYRUN_TRY(salvager.on_block({block, 0, hash_block(network, block).hash}));
  }
  if (damaged_bytes == 0) return absl::OkStatus();
  found.damaged_bytes += damaged_bytes;
  found.orphans_are_whole.Update(
      absl::DataLossError(fmt::format("{} bytes of {} are damaged, and their batches were left out; if a "
                                      "member handed them back, it has a copy",
                                      damaged_bytes, path)));
  return absl::OkStatus();
}

// A start moves what its stream has gone on without from the log to `orphans/`, long before it saves that.
absl::StatusOr<Found> salvage(const Options& options, const ledger::NetworkId& network,
                              const store::Salvager& salvager) {
  Found found;
  if (!std::filesystem::is_directory(options.directory)) {
    TALLYRUN_TRY(salvage_orphans(options.directory, options, network, salvager, found));
    return found;
  }
  store::FileSystem& files = store::posix_file_system();
  const absl::StatusOr<store::Salvage> of_log = store::salvage(files, options.directory, salvager);
  TALLYRUN_TRY(of_log);
  found = {*of_log};
  if (found.is_in_use) return found;
  const auto orphans = custody::OrphanFiles::list(files, options.directory);
  TALLYRUN_TRY(orphans);
  for (const custody::OrphanFiles::File& file : *orphans)
    TALLYRUN_TRY(salvage_orphans(file.path, options, network, salvager, found));
  return found;
}

absl::Status was_in_use(const Options& options) {
  return absl::FailedPreconditionError(
      fmt::format("only the *.lost-* files were read, since a node uses {}, and it may be this member's "
                  "standby; stop that node, or give this command a copy",
                  options.directory));
}

absl::Status extract(const Options& options) {
  const auto write_payloads = [&](const store::StoredBlock& block) {
    for (ledger::Sequence sequence = std::max(options.from, block.header.first_sequence);
         sequence < block.header.next_sequence(); ++sequence) {
      const ledger::Batch& batch = block.batches[sequence - block.header.first_sequence];
      const std::string path = options.extract_to / fmt::format("batch-{}-epoch-{}-producer-{}-number-{}",
                                                                sequence, block.header.incarnation,
                                                                static_cast<std::uint32_t>(batch.producer),
                                                                batch.producer_sequence);
      if (!(std::ofstream{path, std::ios::binary} << as_text(batch.payload.view()) << std::flush))
        return absl::ErrnoToStatus(errno, "cannot write " + path);
    }
    return absl::OkStatus();
  };
  const absl::StatusOr<Found> found = salvage(options, {}, {write_payloads});
  TALLYRUN_TRY(found);
  if (found->is_in_use) return was_in_use(options);
  if (found->unread_bytes == 0) return found->orphans_are_whole;
  return absl::DataLossError(
      fmt::format("{} bytes could not be read; keep {}", found->unread_bytes, options.directory));
}

// A log that is in use was left to its node. That may be a standby, which saves nothing.
absl::Status check_has_one_site(const client::Node& node, const Options& options) {
  const absl::StatusOr<v1::NodeStatus> status = node.status();
  TALLYRUN_TRY(status);
  const absl::StatusOr<ledger::Roster> roster = roster_at(node);
  TALLYRUN_TRY(roster);
  const ledger::Member* member = roster->find_present_or_former(member_at(status->member()));
  return member != nullptr && member->other_addresses.empty() ? absl::OkStatus() : was_in_use(options);
}

absl::Status run_resubmit(const Options& options) {
  if (!options.extract_to.empty()) return extract(options);
  const absl::StatusOr<client::Node> node = options.target.connect(from_seconds(options.timeout_seconds));
  TALLYRUN_TRY(node);
  // Without it no block of a file is recognised in the stream, and their batches are compared one by one.
  ledger::NetworkId network{};
  const absl::StatusOr<v1::Identity> identity = node->describe();
  if (absl::IsPermissionDenied(identity.status())) return identity.status();  // no verdict on any batch
  std::ignore = rpc::copy_exactly(identity.value_or(v1::Identity{}).network(), network);
  Resubmitter resubmitter{options, *node};
  const absl::StatusOr<Found> found =
      salvage(options, network,
              {.on_block = [&](const store::StoredBlock& block) { return resubmitter.offer(block); },
               .on_break = [&] { resubmitter.settle_doubts(); }});
  TALLYRUN_TRY(found);
  resubmitter.settle_doubts();
  TALLYRUN_TRY(resubmitter.await_commit());
  put("{} intact batches are in the stream, and {} bytes are damaged\n", resubmitter.saved(),
      found->damaged_bytes);
  if (found->stray_bytes > 0) {
    put("{} more bytes at its ends hold no intact block: if any batch was saved there, it is damaged\n",
        found->stray_bytes);
  }
  if (found->is_in_use) TALLYRUN_TRY(check_has_one_site(*node, options));
  if (resubmitter.refused() + resubmitter.unknown() + found->unread_bytes == 0)
    return found->orphans_are_whole;
  return absl::DataLossError(
      fmt::format("{} batches were refused, {} may be missing, and {} bytes could not be read; keep {}",
                  resubmitter.refused(), resubmitter.unknown(), found->unread_bytes, options.directory));
}

}  // namespace

void add_resubmit(Commands& commands) {
  auto [command, options] = commands.add(
      "resubmit", "Offer a node the intact batches of its origin log that was moved aside", run_resubmit);
  command
      .add_option("directory", options.directory,
                  "That origin log, one in use that has *.lost-* files, or a file orphans/*.set-aside")
      ->required()
      ->check(CLI::ExistingPath);
  command
      .add_option("--extract", options.extract_to,
                  "Offer nothing, and write each payload to a file in this directory")
      ->check(CLI::ExistingDirectory);
  command.add_option("--from", options.from, "Leave out the batches before this sequence");
  command
      .add_option("--timeout", options.timeout_seconds,
                  "Seconds to wait for each batch, and to search the stream")
      ->check(CLI::Range(1.0, 86400.0));
  options.target.add_flags(command);
  command.footer(
      "A batch that is refused needs a new signature: --extract it, and give it to `submit --file`.");
}

}  // namespace tallyrun::cli

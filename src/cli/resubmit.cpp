// Offers a node the intact batches of an origin log that was moved aside, or of orphans that were set aside.
// They are sent as their producers signed them, so no key is needed, and none is saved twice.
#include <fmt/core.h>

#include <fstream>
#include <thread>

#include "api/wording.h"
#include "base/try.h"
#include "cli/doubts.h"
#include "cli/put.h"
#include "cli/target.h"
#include "custody/keeping/orphan_files.h"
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

// The first sequence of that stream which no governors' floor has given up.
absl::StatusOr<ledger::Sequence> given_up_until(const client::Node& node, MemberId origin) {
  const absl::StatusOr<ledger::Roster> roster = roster_at(node);
  TALLYRUN_TRY(roster);
  ledger::Sequence until = ledger::kFirstSequence;
  for (const ledger::Roster* step : roster->chain()) {
    if (const ledger::Member* member = step->find_present_or_former(origin))
      until = std::max(
          until, ledger::parse_checkpoint(member->floor).value_or(ledger::Checkpoint{}).tip.next_sequence);
  }
  return until;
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

  grpc::Status submit(const ledger::Batch& batch, v1::Receipt& receipt) {
    v1::SubmitRequest request;
    *request.mutable_batch() = rpc::to_message(batch);
    const auto deadline = std::chrono::system_clock::now() + from_seconds(options_.timeout_seconds);
    for (;; std::this_thread::sleep_for(100ms)) {
      grpc::ClientContext context;
      context.set_deadline(deadline);
      client::finish_reconnecting(*node_.channel());
      grpc::Status status = v1::Submission::Stub{node_.channel()}.Submit(&context, request, &receipt);
      if (!may_pass(status) || std::chrono::system_clock::now() + 200ms >= deadline) return status;
    }
  }

  absl::Status offer(const ledger::Batch& batch, ledger::Sequence old_sequence) {
    v1::Receipt receipt;
    const grpc::Status status = submit(batch, receipt);
    if (may_pass(status)) {
      return absl::UnavailableError(
          fmt::format("batch {} has no answer yet ({}); keep the directory, and run this again", old_sequence,
                      status.error_message()));
    }
    const bool is_old =
        status.error_code() == grpc::ALREADY_EXISTS || status.error_code() == grpc::OUT_OF_RANGE;
    // Only now, since a node that is starting may lack the roster.
    if (!given_up_until_) {
      TALLYRUN_TRY(check_is_origin(node_, origin_));
      const absl::StatusOr<ledger::Sequence> until = given_up_until(node_, origin_);
      TALLYRUN_TRY(until);
      given_up_until_ = *until;
    }
    if (status.ok() ? receipt.sequence() < given_up_until_ : is_old && old_sequence < given_up_until_) {
      miss(old_sequence, "it lies below the governors' floor");
    } else if (status.ok()) {
      ++saved_;
      if (receipt.sequence() != old_sequence)
        put("batch {} is now batch {}\n", old_sequence, receipt.sequence());
    } else if (is_old) {
      doubts_.add(batch, old_sequence);
    } else {
      refuse(old_sequence, status.error_message());
    }
    return absl::OkStatus();
  }

  const Options& options_;
  const client::Node& node_;
  Doubts doubts_;
  MemberId origin_{};
  std::optional<ledger::Sequence> given_up_until_;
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

absl::StatusOr<std::vector<ledger::Block>> intact_blocks_of(const Slice& parcel, const Options& options) {
  std::vector<ledger::Block> blocks = custody::blocks_of(parcel);
  if (blocks.empty()) return absl::InvalidArgumentError(options.directory + " is no file of orphans");
  if (custody::matches_its_name(options.directory, parcel.view())) return blocks;
  put(stderr, "tallyrun: the file is damaged or renamed; checking its blocks with the node's roster\n");
  const absl::StatusOr<client::Node> node = options.target.connect(from_seconds(options.timeout_seconds));
  TALLYRUN_TRY(node);
  const absl::StatusOr<ledger::Roster> roster = roster_at(*node);
  TALLYRUN_TRY(roster);
  std::erase_if(blocks, [&](const ledger::Block& block) { return !is_signed(block, *roster); });
  return blocks;
}

absl::StatusOr<store::Salvage> salvage(const Options& options, const ledger::NetworkId& network,
                                       const store::Salvager& salvager) {
  const std::string& path = options.directory;
  if (std::filesystem::is_directory(path)) return store::salvage(store::posix_file_system(), path, salvager);
  const absl::StatusOr<Slice> parcel = custody::read_parcel(store::posix_file_system(), path);
  TALLYRUN_TRY(parcel);
  const absl::StatusOr<std::vector<ledger::Block>> blocks = intact_blocks_of(*parcel, options);
  TALLYRUN_TRY(blocks);
  store::Salvage found{.damaged_bytes = parcel->size()};
  for (const ledger::Block& block : *blocks) {
    found.damaged_bytes -= block.bytes.size();
    TALLYRUN_TRY(salvager.on_block({block, 0, hash_block(network, block).hash}));
  }
  return found;
}

// A log is moved aside because of its damage, but damage in a file of orphans is news.
absl::Status check_file_is_whole(const std::string& path, const store::Salvage& found) {
  if (found.damaged_bytes == 0 || std::filesystem::is_directory(path)) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "{} bytes of {} are damaged, and their batches were left out; the member that handed them back "
      "has a copy",
      found.damaged_bytes, path));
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
  const absl::StatusOr<store::Salvage> found = salvage(options, {}, {write_payloads});
  TALLYRUN_TRY(found);
  return check_file_is_whole(options.directory, *found);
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
  const absl::StatusOr<store::Salvage> found =
      salvage(options, network,
              {.on_block = [&](const store::StoredBlock& block) { return resubmitter.offer(block); },
               .on_break = [&] { resubmitter.settle_doubts(); }});
  TALLYRUN_TRY(found);
  resubmitter.settle_doubts();
  put("{} intact batches are in the stream, and {} bytes are damaged\n", resubmitter.saved(),
      found->damaged_bytes);
  if (found->stray_bytes > 0) {
    put("{} more bytes at its ends hold no intact block: if any batch was saved there, it is damaged\n",
        found->stray_bytes);
  }
  if (resubmitter.refused() + resubmitter.unknown() + found->unread_bytes == 0)
    return check_file_is_whole(options.directory, *found);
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

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <map>

#include "base/try.h"
#include "cli/certificate_file.h"
#include "cli/envelope_files.h"
#include "cli/exit_status.h"
#include "cli/input.h"
#include "cli/key_lock.h"
#include "cli/keys.h"
#include "cli/printer.h"
#include "cli/stop.h"
#include "cli/target.h"
#include "clients/cpp/record_producer.h"
#include "ledger/hex.h"
#include "node/layout.h"
#include "store/file_system.h"

namespace tallyrun::cli {
namespace {

// Besides 0, and 1 for "not saved".
constexpr int kExitUnknown = 2, kExitSavedOnly = 3;

const std::map<std::string, v1::Level> kLevels{{"saved", v1::LEVEL_SAVED},
                                               {"majority", v1::LEVEL_HELD_BY_MAJORITY},
                                               {"committed", v1::LEVEL_COMMITTED},
                                               {"all", v1::LEVEL_DELIVERED_TO_ALL}};

struct Options {
  Target target;
  std::string key;
  std::filesystem::path certificate;
  Input input;
  std::uint64_t repeated = 0;
  std::string wait;
  double timeout_seconds = 30;
  bool json = false, records = false, zstd = false;
  double linger_seconds = to_seconds(client::RecordOptions{}.linger);
  std::size_t batch_bytes = client::RecordOptions{}.batch_bytes;
};

struct Answer {
  std::size_t place = 0;  // in the input
  absl::StatusOr<ledger::Receipt> outcome;
  std::optional<std::uint32_t> record;  // its index in the batch
};

// Prints the answers in the order of the input, since only its place says whose receipt a line is.
class Answers {
 public:
  Answers(Printer& printer, std::string origin, bool json)
      : printer_{printer}, origin_{std::move(origin)}, json_{json} {}

  // A batch that is sent again is answered after later ones.
  void add(std::size_t index, Answer answer) {
    early_.emplace(index, std::move(answer));
    while (const auto next = early_.extract(told_)) {
      ++told_;
      const auto& [place, outcome, record] = next.mapped();
      if (outcome.ok()) last_ = *outcome;
      outcome.ok() ? tell(*outcome, record) : tell(place, outcome.status());
    }
  }

  // A batch that is saved must not pass for unsaved because its receipt could not be printed.
  int exit_status_of_failure() const {
    return unknown_ > 0 || printer_.has_failed(stdout) ? kExitUnknown : 1;
  }

  absl::StatusOr<std::optional<ledger::Receipt>> verdict() const {
    if (unknown_ + refused_ == 0) return last_;
    const absl::Status failure = absl::AbortedError(
        fmt::format("{} saved, {} not saved, {} unknown", told_ - refused_ - unknown_, refused_, unknown_));
    return with_exit_status(exit_status_of_failure(), failure);
  }

 private:
  void tell(const ledger::Receipt& receipt, std::optional<std::uint32_t> record) const {
    std::string part;
    if (record)
      part = json_ ? fmt::format(R"(,"record":{})", *record) : fmt::format("record {} of ", *record);
    const std::string digest = ledger::to_hex(receipt.digest);
    const std::string line =
        json_ ? fmt::format(R"({{"origin":{},"incarnation":"{}","sequence":{},"digest":"{}"{}}})",
                            index_of(receipt.origin), receipt.incarnation, receipt.sequence, digest, part)
              : fmt::format("saved as {}batch {} of {}, digest {}", part, receipt.sequence, origin_, digest);
    printer_.print(stdout, line + '\n');
  }

  void tell(std::size_t place, const absl::Status& failure) {
    const bool is_unknown = absl::IsUnknown(failure);
    ++(is_unknown ? unknown_ : refused_);
    const std::string line = fmt::format("input {}: {}: {}\n", place, is_unknown ? "unknown" : "not saved",
                                         std::string{failure.message()});
    printer_.print(stderr, line);
  }

  Printer& printer_;
  const std::string origin_;
  const bool json_;
  std::map<std::size_t, Answer> early_;
  std::optional<ledger::Receipt> last_;
  std::size_t told_ = 0, refused_ = 0, unknown_ = 0;
};

// The batches that are committed elsewhere than their printed receipts say.
class Moves {
 public:
  void add(const ledger::Receipt& first, const ledger::Receipt& committed) {
    const std::string line =
        fmt::format("moved: batch {} with digest {} is committed as batch {}, digest {}\n", first.sequence,
                    ledger::to_hex(first.digest), committed.sequence, ledger::to_hex(committed.digest));
    std::fputs(line.c_str(), stderr);
    moved_[first.digest] = committed;
  }
  // Once all are committed.
  ledger::Receipt follow(const ledger::Receipt& first) const {
    const auto found = moved_.find(first.digest);
    return found == moved_.end() ? first : found->second;
  }

 private:
  std::map<ledger::Digest, ledger::Receipt> moved_;
};

absl::StatusOr<std::string> find_key(const Options& options) {
  if (!options.key.empty()) return options.key;
  if (!options.target.config.empty()) {
    const absl::StatusOr<node::Config> config = node::load_client_config(options.target.config);
    TALLYRUN_TRY(config);
    if (!config->client_key.empty()) return config->client_key;
  }
  std::error_code ignored;
  const std::filesystem::path home = std::filesystem::canonical(options.target.config, ignored).parent_path();
  if (!home.empty() && std::filesystem::exists(node::producer_key_file(home), ignored))
    return node::producer_key_file(home).string();
  return absl::InvalidArgumentError("name the producer's key with --key");
}

// A refusal is definite only once it has come, so the end of the time is kept for hearing it.
client::ProducerOptions within(Duration timeout) {
  const Duration for_the_answer = std::min<Duration>(timeout / 4, 5s);
  return {.patience = timeout - for_the_answer, .patience_in_doubt = for_the_answer};
}

client::RecordOptions packing(const Options& options) {
  return {.linger = from_seconds(options.linger_seconds),
          .batch_bytes = options.batch_bytes,
          .compression = options.zstd ? client::Compression::kZstd : client::Compression::kNone};
}

// Gives the receipt of the last input.
absl::StatusOr<std::optional<ledger::Receipt>> save_all(const Options& options, const std::string& origin,
                                                        client::Producer& producer, Printer& printer) {
  constexpr std::size_t kUnprintedMax = 10'000;
  Answers answers{printer, origin, options.json};
  EnvelopeFiles envelopes;
  client::RecordProducer records{producer, packing(options)};
  std::size_t count = 0, last_place = 0;
  const auto send_record = [&](std::size_t place, const std::string& payload) {
    records.send(payload, [&, place, index = count++](const auto& outcome) {
      answers.add(index, outcome.ok() ? Answer{place, outcome->batch, outcome->index}
                                      : Answer{place, envelopes.keep(outcome.status())});
    });
  };
  const auto send_batch = [&](std::size_t place, std::string payload) {
    auto done = [&, place, index = count++](const auto& outcome) { answers.add(index, {place, outcome}); };
    options.repeated == 0 ? producer.submit(std::move(payload), done)
                          : producer.repeat(options.repeated, std::move(payload), done);
  };
  const auto save = [&](std::size_t place, std::string payload) -> absl::Status {
    if (count == 0) defer_stop();  // whatever is sent must be answered
    printer.await_backlog(kUnprintedMax);
    TALLYRUN_TRY(check_not_stopped());
    // Lines may come for ever.
    if (options.input.lines && printer.has_failed(stdout))
      return absl::AbortedError("the receipts cannot be printed");
    last_place = place;
    options.records ? send_record(place, payload) : send_batch(place, std::move(payload));
    return absl::OkStatus();
  };
  const absl::Status read =
      options.input.for_each(options.records ? client::kRecordBytesMax : producer.payload_bytes_max(), save);
  records.flush().IgnoreError();  // `answers` has each failure
  producer.flush();
  printer.await_backlog(0);
  if (read.ok()) return answers.verdict();
  if (options.repeated != 0) return read;
  const absl::Status unread = absl::InvalidArgumentError(
      fmt::format("{}; nothing is saved{}", std::string{read.message()},
                  count == 0 ? "" : fmt::format(" from input {} on", last_place + 1)));
  return with_exit_status(answers.exit_status_of_failure(), unread);
}

absl::Status explain_wait(const absl::Status& spread) {
  if (spread.ok()) return spread;
  const std::string why{spread.message()};
  if (absl::IsNotFound(spread) || absl::IsOutOfRange(spread) || absl::IsFailedPrecondition(spread))
    return with_exit_status(
        kExitUnknown, absl::DataLossError("some of these batches are not known to be committed: " + why));
  return with_exit_status(
      kExitSavedOnly,
      absl::DeadlineExceededError(fmt::format(
          "saved, but not yet spread that far ({}); `tallyrun status` shows who is behind", why)));
}

// Unasked, it still stays for the commit, since nobody else could send the batches again. That may run out.
absl::Status wait_as_asked(const Options& options, client::Producer& producer, bool is_all_saved) {
  if (options.wait == "saved" && options.certificate.empty())
    return explain_wait(producer.await(v1::LEVEL_SAVED));
  const bool is_named = is_all_saved && !options.wait.empty() && options.wait != "saved";
  const absl::Status spread = producer.await(is_named ? kLevels.at(options.wait) : v1::LEVEL_COMMITTED);
  if (is_named || !options.certificate.empty() || !absl::IsDeadlineExceeded(spread))
    return explain_wait(spread);
  std::fputs("saved, but not yet committed; `tallyrun status` shows who is behind\n", stderr);
  return absl::OkStatus();
}

// With its name. A pipe or a terminal has nothing to sync.
bool make_durable(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path real = std::filesystem::canonical(path, error);
  if (!std::filesystem::is_regular_file(real, error)) return true;
  const int file = ::open(real.c_str(), O_WRONLY | O_CLOEXEC);
  const bool is_synced = file >= 0 && ::fsync(file) == 0;
  if (file >= 0) ::close(file);
  return is_synced && store::posix_file_system().sync_directory(real.parent_path()).ok();
}

absl::Status certify(const client::Node& node, const ledger::Receipt& receipt, std::ofstream& file,
                     const std::filesystem::path& path) {
  const absl::StatusOr<v1::CertifiedReceipt> certified = node.certify(receipt);
  TALLYRUN_TRY(explain_wait(certified.status()));
  if (file << to_json_line(*certified) << std::flush && make_durable(path)) return absl::OkStatus();
  return with_exit_status(kExitSavedOnly,
                          absl::ErrnoToStatus(errno, "committed, but cannot write the certificate"));
}

absl::Status submit(const Options& options) {
  const Duration timeout = from_seconds(options.timeout_seconds);
  const absl::StatusOr<std::string> key_name = find_key(options);
  TALLYRUN_TRY(key_name);
  const absl::StatusOr<client::Signer> key = client::Signer::open(*key_name, ask_at_terminal);
  TALLYRUN_TRY(key);
  const absl::StatusOr<std::filesystem::path> key_file = file_for_key(*key_name, *key);
  TALLYRUN_TRY(key_file);
  const Instant deadline = Instant::clock::now() + timeout;
  const absl::StatusOr<client::Node> node = options.target.connect(timeout);
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::NodeStatus> status = options.target.await_status(*node, deadline);
  TALLYRUN_TRY(status);
  absl::StatusOr<KeyLock> lock = lock_key(*key_file, deadline);
  TALLYRUN_TRY(lock);
  Moves moves;
  client::ProducerOptions producing = within(timeout);
  producing.on_moved = std::bind_front(&Moves::add, &moves);
  producing.on_lost = [](const absl::Status& why) {
    std::fputs(fmt::format("lost: {}\n", std::string{why.message()}).c_str(), stderr);
  };
  const auto producer = client::Producer::open(*node, *key, producing);
  TALLYRUN_TRY(producer);

  std::ofstream certificate;
  if (!options.certificate.empty()) certificate.open(options.certificate);
  if (!certificate) return absl::ErrnoToStatus(errno, "cannot create " + options.certificate.string());

  std::signal(SIGPIPE, SIG_IGN);  // the exit status must say what was saved
  std::signal(SIGXFSZ, SIG_IGN);
  Printer printer;
  const auto last = save_all(options, status->member_name(), **producer, printer);
  lock->reset();
  const absl::Status spread = wait_as_asked(options, **producer, last.ok());
  await_output_or_stop(fileno(stderr)).IgnoreError();  // so that the verdict cannot block either
  if (!spread.ok() && exit_status_of(spread) == kExitUnknown) return spread;
  TALLYRUN_TRY(last);
  TALLYRUN_TRY(spread);
  if (certificate.is_open() && *last)
    TALLYRUN_TRY(certify(*node, moves.follow(**last), certificate, options.certificate));
  if (!printer.has_failed(stdout)) return absl::OkStatus();
  return with_exit_status(
      kExitSavedOnly, absl::UnavailableError("saved, but the receipts cannot be written to standard output"));
}

// A batch that is repeated may be saved already, so only the node's answer can call it unsaved.
absl::Status run_submit(const Options& options) {
  if (options.repeated == 0) return submit(options);
  const bool is_one = options.input.texts.size() + options.input.files.size() <= 1;
  absl::Status outcome = is_one ? submit(options) : absl::InvalidArgumentError("--repeat takes one batch");
  const bool is_verdict = absl::IsAborted(outcome);
  if (is_verdict || exit_status_of(outcome) != 1) return outcome;
  return with_exit_status(kExitUnknown,
                          absl::UnknownError(fmt::format("{}; it is still unknown whether number {} is saved",
                                                         std::string{outcome.message()}, options.repeated)));
}

}  // namespace

void add_submit(Commands& commands) {
  auto [command, options] = commands.add("submit", "Sign batches and have a node save them", run_submit);
  CLI::Option* texts = command.add_option("text", options.input.texts,
                                          "One batch each; without any, standard input is one batch");
  CLI::Option* files = command.add_option("--file", options.input.files, "A file that is one batch")
                           ->check(CLI::ExistingFile)
                           ->excludes(texts);
  CLI::Option* lines = command
                           .add_flag("--lines", options.input.lines,
                                     "Each line of standard input is one batch, unless it is empty")
                           ->excludes(texts, files);
  CLI::Option* records = command.add_flag("--records", options.records,
                                          "Each text, file or line is a record, and many share a batch");
  command.add_flag("--zstd", options.zstd, "Compress each batch of records")->needs(records);
  command
      .add_option("--linger", options.linger_seconds,
                  "Seconds that a record waits for others to share its batch")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str()
      ->needs(records);
  command
      .add_option("--batch-bytes", options.batch_bytes, "The size of a batch of records, before compression")
      ->check(CLI::Range(1, 16 << 20))
      ->capture_default_str()
      ->needs(records);
  command
      .add_option("--repeat", options.repeated,
                  "The number of one batch whose outcome was unknown; it is not saved twice")
      ->check(CLI::PositiveNumber)
      ->excludes(lines, records);
  command.add_option("--key", options.key,
                     "The producer's key: a file or a PKCS#11 URI. By default it is found by --config");
  command
      .add_option(
          "--wait", options.wait,
          "How far the batches must get. Without it, they must be saved, and it stays for their commit")
      ->check(CLI::IsMember(kLevels));
  command.add_option("--certificate", options.certificate,
                     "Also write to this file the proof that the last batch is committed, for `verify`");
  command
      .add_option("--timeout", options.timeout_seconds,
                  "Seconds for each step: to reach the node, to save a batch, and to wait")
      ->check(CLI::Range(0.001, 86400.0))
      ->capture_default_str();
  command.add_flag("--json", options.json, "One JSON object for each receipt");
  options.target.add_flags(command);
  command.footer(
      "Exit status 0: all is saved, and has spread as asked. 1: what has no receipt is not saved.\n"
      "2: it is unknown whether some batch is saved; submit it again only with --repeat.\n"
      "3: all is saved, but the wait ran out, or the receipts could not be printed.\n"
      "After SIGTERM, SIGINT or SIGHUP it takes no more input, answers what it has taken, and says where to "
      "go on.");
}

}  // namespace tallyrun::cli

#include "cli/batch_format.h"

#include "absl/strings/escaping.h"
#include "api/wording.h"
#include "base/try.h"
#include "cli/put.h"
#include "clients/cpp/envelope.h"

namespace tallyrun::cli {

void BatchFormat::add_flags(CLI::App& command) {
  CLI::Option* as_json = command.add_flag("--json", json, "One JSON object for each batch");
  command.add_flag("--raw", raw, "Only the payloads, each followed by a newline")->excludes(as_json);
  command.add_flag("--records", records,
                   "Print each batch's records; report a batch that is no sound envelope");
}

absl::Status BatchFormat::for_each_line(const v1::NodeStatus& status, const v1::Run& run, int index,
                                        absl::Status& outcome, Print print) const {
  const std::string& payload = run.batches(index).payload();
  if (!records) return print(line(status, run, index, 0, {nullptr, as_bytes(payload)}), true);
  const absl::StatusOr<std::vector<Slice>> unpacked = client::unpack_records(payload);
  if (unpacked.ok()) {
    for (std::size_t part = 0; part < unpacked->size(); ++part)
      TALLYRUN_TRY(print(line(status, run, index, part, (*unpacked)[part]), true));
    return absl::OkStatus();
  }

  const std::uint64_t sequence = run.first_sequence() + index;
  const std::string why{unpacked.status().message()};
  put(stderr, "tallyrun: batch {} of {} is passed over: {}\n", sequence,
      api::member_name(status, run.origin()), why);
  outcome.Update(absl::DataLossError("not every batch could be unpacked; see above"));
  if (!json) return absl::OkStatus();
  return print(
      fmt::format("{{\"origin\":{},\"sequence\":{},\"unreadable\":\"{}\"}}\n", run.origin(), sequence, why),
      false);
}

std::string BatchFormat::line(const v1::NodeStatus& status, const v1::Run& run, int index, std::size_t part,
                              const Slice& bytes) const {
  constexpr std::size_t kPreviewBytes = 80;
  const v1::Batch& batch = run.batches(index);
  const std::string payload{as_text(bytes.view())};
  const std::uint64_t sequence = run.first_sequence() + index;
  if (raw) {
    return fmt::format("{}\n", payload);
  }
  if (json) {
    return fmt::format(
        "{{\"origin\":{},\"sequence\":{}{},\"producer\":{},\"producer_sequence\":{},\"payload_base64\":\"{}"
        "\"{}}}\n",
        run.origin(), sequence, records ? fmt::format(",\"record\":{}", part) : "", batch.producer(),
        batch.producer_sequence(), absl::Base64Escape(payload),
        run.time_ms() > 0 ? fmt::format(",\"time_ms\":{}", run.time_ms()) : "");
  }
  return fmt::format("{:<12} {:>8} {:>8}  {}{}\n", api::member_name(status, run.origin()),
                     records ? fmt::format("{}.{}", sequence, part) : std::to_string(sequence),
                     api::bytes_text(static_cast<double>(payload.size())),
                     absl::CHexEscape(payload.substr(0, kPreviewBytes)),
                     payload.size() > kPreviewBytes ? "..." : "");
}

}  // namespace tallyrun::cli

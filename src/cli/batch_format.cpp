#include "cli/batch_format.h"

#include "absl/strings/escaping.h"
#include "api/wording.h"
#include "cli/put.h"

namespace tallyrun::cli {

void BatchFormat::add_flags(CLI::App& command) {
  CLI::Option* as_json = command.add_flag("--json", json, "One JSON object for each batch");
  command.add_flag("--raw", raw, "Only the payloads, each followed by a newline")->excludes(as_json);
}

void BatchFormat::print(const v1::NodeStatus& status, const v1::Run& run, int index) const {
  constexpr std::size_t kPreviewBytes = 80;
  const v1::Batch& batch = run.batches(index);
  const std::string& payload = batch.payload();
  const std::uint64_t sequence = run.first_sequence() + index;
  if (raw) {
    put("{}\n", payload);
  } else if (json) {
    put("{{\"origin\":{},\"sequence\":{},\"producer\":{},\"producer_sequence\":{},\"payload_base64\":\"{}\"}}"
        "\n",
        run.origin(), sequence, batch.producer(), batch.producer_sequence(), absl::Base64Escape(payload));
  } else {
    put("{:<12} {:>8} {:>8}  {}{}\n", api::member_name(status, run.origin()), sequence,
        api::bytes_text(static_cast<double>(payload.size())),
        absl::CHexEscape(payload.substr(0, kPreviewBytes)), payload.size() > kPreviewBytes ? "..." : "");
  }
}

}  // namespace tallyrun::cli

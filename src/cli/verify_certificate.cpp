#include "cli/verify_certificate.h"

#include <nlohmann/json.hpp>

#include "base/read.h"
#include "cli/certificate_file.h"
#include "cli/put.h"
#include "clients/cpp/certificates.h"
#include "ledger/boundary.h"
#include "ledger/hex.h"
#include "quorum/configuration.h"

namespace tallyrun::cli {
namespace {

absl::StatusOr<std::uint64_t> judge(const v1::CertifiedReceipt& given, const std::string& payload_file,
                                    const ledger::Roster& roster) {
  if (payload_file.empty())
    return given.has_receipt() ? client::verify(given, roster) : client::verify(given.certificate(), roster);
  if (!given.has_receipt())
    return absl::InvalidArgumentError(
        "a bare certificate names no batch; get a proof with `tallyrun cut prove`");
  const absl::StatusOr<std::string> payload = read_file(payload_file, UINT32_MAX);
  TALLYRUN_TRY(payload);
  return client::verify(given, roster, *payload);
}

nlohmann::json keys_of(const ledger::Roster& roster, const ledger::Member& member) {
  nlohmann::json keys = nlohmann::json::array(), retired = nlohmann::json::array();
  for (const ledger::PublicKey& key : member.keys) keys.push_back(ledger::to_hex(key));
  for (const ledger::RetiredKey& it : member.retired_keys)
    retired.push_back(
        {{"key", ledger::to_hex(it.key)}, {"last_height", last_height_of(it, roster, member.id)}});
  nlohmann::json all{
      {"id", index_of(member.id)}, {"name", member.name}, {"keys", keys}, {"retired_keys", retired}};
  if (roster.find(member.id) == nullptr) all["former"] = true;
  if (const auto end = ledger::Withdrawals::of(roster, member.id).end) {
    all["end"] = {{"height", end->tip.height},
                  {"next_sequence", end->tip.next_sequence},
                  {"hash", ledger::to_hex(end->tip.hash)}};
  }
  return all;
}

}  // namespace

absl::Status verify_certificate(const std::string& file, const std::string& payload_file,
                                const ledger::Roster& roster, bool json) {
  const absl::StatusOr<v1::CertifiedReceipt> given = read_certificate_file(file);
  TALLYRUN_TRY(given);
  const absl::StatusOr<std::uint64_t> version = judge(*given, payload_file, roster);
  TALLYRUN_TRY(version);

  const int tips = given->certificate().tips_size();
  nlohmann::json report{{"valid", true}, {"roster_version", *version}, {"tips", tips}};
  std::string what = fmt::format("{} {}", tips, tips == 1 ? "tip is" : "tips are");
  if (const v1::Receipt& receipt = given->receipt(); given->has_receipt()) {
    const std::string digest = ledger::to_hex(as_bytes(receipt.digest()));
    report.update({{"origin", receipt.origin()}, {"sequence", receipt.sequence()}, {"digest", digest}});
    what = fmt::format("batch {} of {}, digest {}, is", receipt.sequence(),
                       roster.name_of(member_at(receipt.origin())), digest);
  }
  json ? put("{}\n", report.dump())
       : put("valid: {} committed, by the voters of roster version {}\n", what, *version);
  return absl::OkStatus();
}

void print_keys(const ledger::Roster& roster) {
  nlohmann::json all{{"network", ledger::to_hex(roster.network)}, {"version", roster.version}};
  for (const ledger::Member* member : roster.everybody()) all["members"].push_back(keys_of(roster, *member));
  for (const ledger::Roster* step : roster.chain()) {
    const quorum::Configuration configuration = quorum::Configuration::of(*step);
    all["configurations"][ledger::to_hex(configuration.digest())] = {
        {"version", step->version},
        {"voters", configuration.voters},
        {"signatures", configuration.weak_quorum()}};
  }
  put("{}\n", all.dump());
}

}  // namespace tallyrun::cli

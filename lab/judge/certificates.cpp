#include "rpc/certificates.h"
#include "base/try.h"
#include "lab/judge/scores.h"
#include "lab/load/payloads.h"
#include "lab/scoring/samples.h"
#include "ledger/roster_file.h"
#include "scenario/load.h"

namespace tallyrun::lab {
namespace {

// It must hold for the very bytes that were sent, at the place where they were read.
absl::Status check(const Certification& answer, const Fate& fate, const ledger::Roster& roster,
                   const Payloads& payloads) {
  v1::CertifiedReceipt message;
  if (!message.ParseFromString(answer.certificate)) return absl::InvalidArgumentError("it does not parse");
  const absl::StatusOr<quorum::CertifiedReceipt> certified = rpc::from_message(message);
  TALLYRUN_TRY(certified);
  const ledger::Receipt& receipt = certified->receipt;
  if (index_of(receipt.origin) != fate.origin || receipt.sequence != fate.sequence_least)
    return absl::InvalidArgumentError("the batch was not read at the place that it names");
  Bytes payload(fate.offer->bytes - scenario::kSignatureBytes);
  payloads.fill(fate.origin, fate.serial, payload);
  return quorum::verify(*certified, roster, payload).status();
}

}  // namespace

absl::Status judge_certificates(const Fates& fates, Report& report) {
  const absl::StatusOr<ledger::Roster> roster =
      ledger::parse_roster_toml(fates.history().roster, "the roster");
  TALLYRUN_TRY(roster);
  const Payloads payloads{fates.scenario().seed};
  scoring::Samples latencies;
  for (std::size_t site = 0; site < fates.sites(); ++site) {
    for (const Certification& answer : fates.history().sites[site].certifications) {
      if (answer.serial >= fates.of(site).size()) continue;  // its producer has complained of that receipt
      const Fate& fate = fates.of(site)[answer.serial];
      const bool came = answer.at != kNotYet;
      if (fates.scenario().scores(fate.saved_at()))
        latencies.add(came ? scoring::milliseconds_between(fate.saved_at(), answer.at) : kInfinite);
      if (!came) continue;
      ++report.certificates_checked;
      if (const absl::Status status = check(answer, fate, *roster, payloads); !status.ok())
        report.violations.add("bad_certificate", name(fate) + ": " + std::string{status.message()});
    }
  }
  report.certificate_p99_ms = latencies.empty() ? kInfinite : latencies.quantile(0.99);
  return absl::OkStatus();
}

}  // namespace tallyrun::lab

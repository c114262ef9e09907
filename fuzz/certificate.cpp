#include "fuzz/key_tables.h"
#include "fuzz/samples.h"
#include "fuzz/target.h"
#include "rpc/certificates.h"
#include "schema/lengths.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  allow_for_key_tables(2);  // the voters
  const quorum::Configuration configuration = quorum::Configuration::of(sample_roster());
  quorum::CertifiedReceipt certified{.certificate = {kNetwork, configuration.digest()}};
  quorum::SealedTip& last = certified.certificate.streams[member_at(0)];
  for (const ledger::HashedBlock& block : sample_blocks(3)) {
    last = {block.tip_after(last.tip), block.seal()};
    if (block.batches.size() == 1) certified.receipt = block.receipt(0);
    if (!block.batches.empty()) certified.proof.push_back(ledger::outline_of(block));
  }
  const ledger::Digest digest = quorum::statement(configuration, certified.certificate.tips());
  for (const std::uint8_t voter : {0, 1})
    certified.certificate.signatures[member_at(voter)] = key_of(voter).sign(digest);
  TALLYRUN_CHECK(quorum::verify(certified, sample_roster()).ok());
  return {bytes_of(rpc::to_message(certified).SerializeAsString()), certified.proof.back().bytes};
}

void check(ByteView input) {
  static const ledger::Roster roster = sample_roster();
  static const std::vector<ledger::HashedBlock> blocks = sample_blocks(3);
  ledger::parse_outline(kNetwork, {{input.begin(), input.end()}});

  v1::CertifiedReceipt message;
  if (!schema::lengths_fit(*message.GetDescriptor(), input) ||
      !message.ParseFromArray(input.data(), static_cast<int>(input.size())))
    return;
  const absl::StatusOr<quorum::CertifiedReceipt> certified = rpc::from_message(message);
  if (!certified.ok()) return;
  TALLYRUN_CHECK(rpc::from_message(rpc::to_message(*certified)) == certified);
  if (!quorum::verify(*certified, roster).ok()) return;
  const std::array true_receipts{blocks[1].receipt(0), blocks[2].receipt(0), blocks[2].receipt(1)};
  TALLYRUN_CHECK(std::ranges::count(true_receipts, certified->receipt) == 1);
}

}  // namespace tallyrun::fuzz

// Uses the C++ client as docs/api.md does: saves each line, and then waits until a majority holds them all.
#include <iostream>

#include "clients/cpp/producer.h"
#include "tests/audit/endpoint.h"

namespace tallyrun {
namespace {

constexpr Duration kPatience = 120s;

absl::Status pay(const client::Endpoint& endpoint, const std::filesystem::path& key_file) {
  const absl::StatusOr<client::Node> node = client::Node::at(endpoint, kPatience);
  if (!node.ok()) return node.status();
  const absl::StatusOr<ledger::SigningKey> key = ledger::read_key_file(key_file);
  if (!key.ok()) return key.status();
  absl::Status answers;
  const auto producer = client::Producer::open(*node, *key, {.patience = kPatience});
  if (!producer.ok()) return producer.status();

  for (std::string line; std::getline(std::cin, line);) {
    (*producer)->submit(line, [&](const absl::StatusOr<ledger::Receipt>& receipt) {
      answers.Update(receipt.status());
      if (receipt.ok()) std::cout << receipt->sequence << std::endl;
    });
  }
  const absl::Status spread = (*producer)->await(v1::LEVEL_HELD_BY_MAJORITY);
  return answers.ok() ? spread : answers;
}

}  // namespace
}  // namespace tallyrun

// pay_lines ADDRESS[,ADDRESS] KEY CERTIFICATE CERTIFICATES_KEY
int main(int count, char** words) {
  if (count != 5) return 64;
  std::cin.tie(nullptr);  // The producer's thread is the only one that writes.
  const absl::Status status = tallyrun::pay(tallyrun::endpoint_of(words[1], words[3], words[4]), words[2]);
  if (!status.ok()) std::cerr << status << '\n';
  return status.ok() ? 0 : 1;
}

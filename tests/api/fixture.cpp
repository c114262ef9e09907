#include "tests/api/fixture.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include "ledger/roster_file.h"
#include "rpc/convert.h"

namespace tallyrun::tests {

Ran shell(const std::string& command) {
  FILE* const pipe = popen(("(" + command + ") 2>&1").c_str(), "r");
  std::string output;
  for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
  const int status = pclose(pipe);
  return {WEXITSTATUS(status), without_notices(output)};
}

long peak_memory_of(const node::Process& process) {
  const Ran peak = shell(fmt::format("awk '/VmHWM/ {{print $2}}' /proc/{}/status", process.id()));
  return std::stol(peak.output) * 1024;
}

std::size_t descriptors_of(const node::Process& process) {
  return std::ranges::distance(std::filesystem::directory_iterator{fmt::format("/proc/{}/fd", process.id())});
}

void Nodes::start_network(std::size_t count, const std::function<void(node::Config&)>& adjust) {
  if (!network_.emplace(count, adjust).start_all()) throw std::runtime_error{"a node did not get ready"};
}

std::unique_ptr<client::Producer> Nodes::producer(std::size_t index) const {
  const ledger::SigningKey key = must(ledger::read_key_file(member(index).producer_key));
  return must(client::Producer::open(client(index), key, {.patience = 2min}));
}

// From the words of types.proto, and not with batch_digest, so that the two are checked against each other.
v1::SubmitRequest Nodes::signed_request(std::size_t index, std::uint64_t producer_sequence,
                                        std::string payload) const {
  const ledger::Roster roster = must(ledger::read_roster_file(directory() / "roster.toml"));
  const auto producer = static_cast<std::uint32_t>(roster.members[index].producers.front().id);
  Bytes text;
  Writer writer{text};
  writer.bytes(as_bytes("tallyrun batch v2"));
  writer.bytes(roster.network);
  writer.fixed(static_cast<std::uint32_t>(member(index).id));
  writer.fixed(producer);
  writer.fixed(producer_sequence);
  for (std::size_t start = 0; start < payload.size(); start += 4096)
    writer.bytes(ledger::sha256(as_bytes(payload.substr(start, 4096))));
  const ledger::Signature signature =
      must(ledger::read_key_file(member(index).producer_key)).sign(ledger::sha256(text));

  v1::SubmitRequest request;
  request.set_admission_timeout_ms(60'000);
  request.mutable_batch()->set_producer(producer);
  request.mutable_batch()->set_producer_sequence(producer_sequence);
  request.mutable_batch()->set_signature(signature.data(), signature.size());
  request.mutable_batch()->set_payload(std::move(payload));
  return request;
}

absl::StatusOr<v1::Receipt> Nodes::submit(std::size_t index, const v1::SubmitRequest& request) const {
  grpc::ClientContext context;
  v1::Receipt receipt;
  const grpc::Status status =
      v1::Submission::Stub{client(index).channel()}.Submit(&context, request, &receipt);
  if (!status.ok()) return rpc::from_grpc(status);
  return receipt;
}

Ran Nodes::command(std::size_t index, const std::string& arguments) const {
  return shell(
      fmt::format("{} {} --config {}", TALLYRUN_PROGRAM, arguments, member(index).config_file.string()));
}

std::vector<std::string> read_payloads(client::Subscriber& subscriber, std::size_t count) {
  std::vector<std::string> payloads;
  while (payloads.size() < count) {
    const v1::SubscribeResponse response = must(subscriber.next());
    for (const v1::Run& run : response.runs()) {
      for (const v1::Batch& batch : run.batches()) payloads.push_back(batch.payload());
    }
  }
  return payloads;
}

}  // namespace tallyrun::tests

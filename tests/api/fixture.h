// Real nodes on loopback, and the few verbs that every test of the API needs.
#pragma once

#include <gmock/gmock.h>

#include <csignal>

#include "clients/cpp/producer.h"
#include "clients/cpp/subscriber.h"
#include "tests/network.h"

namespace tallyrun::tests {

template <typename Value>
Value must(absl::StatusOr<Value> result) {
  if (!result.ok()) throw std::runtime_error{result.status().ToString()};
  return *std::move(result);
}

Ran shell(const std::string& command);
std::size_t descriptors_of(const node::Process& process);
long peak_memory_of(const node::Process& process);

class Nodes : public testing::Test {
 protected:
  // Returns when all are ready.
  void start_network(
      std::size_t count, const std::function<void(node::Config&)>& adjust = [](node::Config&) {});
  void start(std::size_t index) { network_->start(index); }
  void kill(std::size_t index) { network_->stop(index, SIGKILL); }
  node::Process& process(std::size_t index) { return network_->process(index); }
  const std::filesystem::path& directory() const { return network_->directory(); }
  const node::LaidOutMember& member(std::size_t index) const { return network_->member(index); }
  client::Node client(std::size_t index) const { return network_->api(index); }

  std::unique_ptr<client::Producer> producer(std::size_t index) const;
  v1::SubmitRequest signed_request(std::size_t index, std::uint64_t producer_sequence,
                                   std::string payload) const;
  absl::StatusOr<v1::Receipt> submit(std::size_t index, const v1::SubmitRequest& request) const;
  // Runs `tallyrun ARGUMENTS` against one node.
  Ran command(std::size_t index, const std::string& arguments) const;

  std::optional<Network> network_;
};

// The payloads of the next batches: at least `count`.
std::vector<std::string> read_payloads(client::Subscriber& subscriber, std::size_t count);

}  // namespace tallyrun::tests

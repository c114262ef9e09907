// Follows every stream with the C++ client, and prints each response after a line with its length.
#include <iostream>

#include "clients/cpp/subscriber.h"
#include "tests/audit/endpoint.h"

namespace tallyrun {
namespace {

absl::Status follow(const client::Endpoint& endpoint) {
  const absl::StatusOr<client::Node> node = client::Node::at(endpoint);
  if (!node.ok()) return node.status();
  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  client::Subscriber subscriber{*node, request};
  while (true) {
    const absl::StatusOr<v1::SubscribeResponse> response = subscriber.next();
    if (!response.ok()) return response.status();
    std::cout << response->ByteSizeLong() << '\n' << response->SerializeAsString() << std::flush;
  }
}

}  // namespace
}  // namespace tallyrun

// follow ADDRESS[,ADDRESS] CERTIFICATE CERTIFICATES_KEY
int main(int count, char** words) {
  if (count != 4) return 64;
  std::cerr << tallyrun::follow(tallyrun::endpoint_of(words[1], words[2], words[3])) << '\n';
  return 1;
}

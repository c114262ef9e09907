#include "api/listener.h"

#include <gtest/gtest.h>

namespace tallyrun::api {
namespace {

absl::Status listen_on(const std::string& address) {
  grpc::ServerBuilder builder;
  return add_listener(builder, {.listen = address});
}

TEST(Listener, TakesLocalAddressesWithoutTls) {
  for (const char* address : {"127.0.0.1:1", "127.9.8.7:1", "[::1]:1", "localhost:1", "unix:/run/tallyrun"}) {
    EXPECT_TRUE(listen_on(address).ok()) << address;
  }
}

TEST(Listener, RefusesAllOthersWithoutTls) {
  for (const char* address :
       {"0.0.0.0:1", "[::]:1", ":1", "192.0.2.1:1", "127.0.0.1.example.com:1", "localhost.example:1", ""}) {
    EXPECT_TRUE(absl::IsInvalidArgument(listen_on(address))) << address;
  }
}

TEST(Listener, RefusesTlsThatWouldNotCheckClients) {
  grpc::ServerBuilder builder;
  EXPECT_TRUE(absl::IsInvalidArgument(
      add_listener(builder, {.listen = "[::]:1", .tls_certificate = "a", .tls_key = "b"})));
}

}  // namespace
}  // namespace tallyrun::api

#include "api/server.h"

#include <gtest/gtest.h>

namespace tallyrun::api {
namespace {

absl::Status without_tls(const std::string& address) { return tls_for(address, {}).status(); }

TEST(Listener, TakesLocalAddressesWithoutTls) {
  for (const char* address : {"127.0.0.1:1", "127.9.8.7:1", "[::1]:1", "localhost:1", "unix:/run/tallyrun"}) {
    EXPECT_TRUE(without_tls(address).ok()) << address;
  }
}

TEST(Listener, RefusesAllOthersWithoutTls) {
  for (const char* address :
       {"0.0.0.0:1", "[::]:1", ":1", "192.0.2.1:1", "127.0.0.1.example.com:1", "localhost.example:1", ""}) {
    EXPECT_TRUE(absl::IsInvalidArgument(without_tls(address))) << address;
  }
}

TEST(Listener, RefusesTlsThatWouldNotCheckClients) {
  EXPECT_TRUE(absl::IsInvalidArgument(tls_for("[::]:1", {.tls = {.certificate = "a", .key = "b"}}).status()));
}

}  // namespace
}  // namespace tallyrun::api

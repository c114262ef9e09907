#include "api/serving/tls.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "absl/time/clock.h"

namespace tallyrun::api {
namespace {

TEST(Validity, EndsWithTheFirstIssuerThatExpires) {
  const std::filesystem::path folder = testing::TempDir() + "chain-" + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  const std::string script = "set -e; cd " + folder.string() + R"(
    make() { n=$1; shift; openssl req -x509 -newkey ed25519 -nodes -subj /CN=$n -keyout $n.key -out $n "$@"; }
    make root -days 9
    make issuer -days 1 -CA root -CAkey root.key
    make api -days 9 -CA issuer -CAkey issuer.key
    cat issuer >>api)";
  ASSERT_EQ(std::system(script.c_str()), 0);
  const absl::StatusOr<Tls> tls = Tls::load({folder / "api", folder / "api.key", folder / "root"});
  std::filesystem::remove_all(folder);
  ASSERT_TRUE(tls.ok()) << tls.status();
  EXPECT_TRUE(tls->validity.check(absl::Now() + absl::Hours(1)).ok());
  EXPECT_FALSE(tls->validity.check(absl::Now() + absl::Hours(25)).ok());
  EXPECT_FALSE(tls->validity.check(absl::Now() - absl::Hours(1)).ok());
}

}  // namespace
}  // namespace tallyrun::api

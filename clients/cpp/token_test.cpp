#include <fmt/core.h>
#include <gtest/gtest.h>
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include <fstream>

#include "clients/cpp/signer.h"

namespace tallyrun::client {
namespace {

TEST(Token, IsFoundAgainBesideAnIdleSigner) {
#ifdef __SANITIZE_ADDRESS__
  const __lsan::ScopedDisabler softhsm_leaks_the_curves_name;
#endif
  const std::filesystem::path home = testing::TempDir() + "token-" + std::to_string(getpid());
  std::filesystem::create_directories(home / "tokens");
  std::ofstream{home / "conf"} << "directories.tokendir = " << (home / "tokens").string() << '\n';
  setenv("SOFTHSM2_CONF", (home / "conf").c_str(), 1);
  const std::string make = fmt::format(
      "cd '{}' && softhsm2-util --init-token --free --label bank --pin 1234 --so-pin 4321 && "
      "openssl genpkey -algorithm ed25519 -out key && "
      "softhsm2-util --import key --token bank --label ledger --id 01 --pin 1234",
      home.string());
  ASSERT_EQ(std::system(make.c_str()), 0);
  const std::string uri = "pkcs11:token=bank;object=ledger?pin-value=1234";
  const absl::StatusOr<Signer> busy = Signer::open(uri), idle = Signer::open(uri);
  ASSERT_TRUE(busy.ok() && idle.ok()) << busy.status();

  const std::filesystem::path token = std::filesystem::directory_iterator(home / "tokens")->path();
  std::filesystem::rename(token, home / "drawer");
  EXPECT_FALSE(busy->sign({}).ok());
  std::filesystem::rename(home / "drawer", token);
  EXPECT_EQ(busy->sign({}).status(), absl::OkStatus());
  EXPECT_EQ(idle->sign({}).status(), absl::OkStatus());
  std::filesystem::remove_all(home);
}

}  // namespace
}  // namespace tallyrun::client

#include "node/identity.h"

#include <gmock/gmock.h>

#include "node/temporary_directory.h"
#include "node/text_file.h"

namespace tallyrun::node {
namespace {

TEST(Secrets, AreWrittenForTheirOwnerAloneAndReportedOnceTheyAreNot) {
  namespace fs = std::filesystem;
  const TemporaryDirectory directory;
  const Config config{.key = directory.path() / "member.key", .tls_key = directory.path() / "tls.key"};
  for (const fs::path& file : {config.key, config.tls_key}) {
    ASSERT_TRUE(ledger::write_key_file(file, ledger::SigningKey::generate()).ok());
  }
  EXPECT_THAT(exposed_secrets(config), testing::IsEmpty());
  fs::permissions(config.tls_key, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(exposed_secrets(config), testing::ElementsAre(config.tls_key));
}

TEST(NextKey, ThatWasLeftUnfinishedIsIgnored) {
  const TemporaryDirectory directory;
  const Config config{.key = directory.path() / "member.key"};
  ASSERT_TRUE(ledger::write_key_file(config.key, ledger::SigningKey::generate()).ok());
  ASSERT_TRUE(write_text_file(next_key_file(config), "").ok());
  EXPECT_EQ(read_keys(config).value().size(), 1);
}

}  // namespace
}  // namespace tallyrun::node

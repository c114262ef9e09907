#include "api/serving/local_user.h"

#include <gtest/gtest.h>
#include <sys/fsuid.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "api/serving/listener.h"

namespace tallyrun::api {
namespace {

using asio::ip::tcp;

constexpr uid_t kNobody = 65534;

struct LoopbackPair {
  // A socket belongs to the user as whom its thread makes files.
  explicit LoopbackPair(const char* host, uid_t user = geteuid())
      : listener{context, {asio::ip::make_address(host), 0}} {
    setfsuid(user);
    client.connect(listener.local_endpoint());
    setfsuid(geteuid());
    listener.accept(server);
  }
  absl::StatusOr<uid_t> caller() { return peer_user_of(server.native_handle()); }

  asio::io_context context;
  tcp::acceptor listener;
  tcp::socket client{context}, server{context};
};

TEST(LocalUser, IsWhoeverOpenedTheOtherEnd) {
  const uid_t user = geteuid() == 0 ? kNobody : geteuid();
  for (const char* host : {"127.0.0.1", "127.0.0.9", "::ffff:127.0.0.1"})
    EXPECT_EQ(LoopbackPair(host, user).caller(), absl::StatusOr<uid_t>{user}) << host;
}

TEST(LocalUser, IsNotTakenForRootOnceItHasClosedItsEnd) {
  LoopbackPair pair{"127.0.0.1", geteuid() == 0 ? kNobody : geteuid()};
  pair.client.send(asio::buffer("a whole request"));
  pair.client.close();
  EXPECT_TRUE(absl::IsPermissionDenied(pair.caller().status()));
}

TEST(LocalUser, IsNotDeniedWhileTheKernelCannotBeAsked) {
  LoopbackPair pair{"127.0.0.1"};
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  // UBSan needs a descriptor when it first sees a type, such as that of an error's category.
  ASSERT_FALSE(peer_user_of(-1).ok());
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  const absl::Status meanwhile = pair.caller().status();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(absl::IsUnavailable(meanwhile)) << meanwhile;
  EXPECT_TRUE(pair.caller().ok());
}

TEST(LocalUser, IsKnownOnAUnixSocket) {
  int ends[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  const Socket ours{ends[0]}, theirs{ends[1]};
  EXPECT_EQ(peer_user_of(ours.descriptor()), absl::StatusOr<uid_t>{geteuid()});
}

TEST(LocalUser, PassesOnlyAsRootOrTheNodesOwnUserOrGroup) {
  EXPECT_TRUE(check_user_or_group(0).ok());
  EXPECT_TRUE(check_user_or_group(geteuid()).ok());
  EXPECT_TRUE(absl::IsUnavailable(check_user_or_group(54'321))) << "the directory may be down";
  if (geteuid() != 0) return;

  const gid_t own_group = getegid();
  constexpr uid_t kDaemon = 1;
  EXPECT_TRUE(absl::IsUnavailable(check_user_or_group(kDaemon)));
  ASSERT_EQ(setegid(kDaemon), 0);
  EXPECT_TRUE(check_user_or_group(kDaemon).ok());
  ASSERT_EQ(setegid(kNobody), 0);
  EXPECT_TRUE(absl::IsPermissionDenied(check_user_or_group(kNobody))) << "it may stand for any user";
  ASSERT_EQ(setegid(own_group), 0);
}

TEST(Listener, OpensAUnixSocketToItsUserAndGroupWhateverTheUmask) {
  const std::string path = testing::TempDir() + "api-" + std::to_string(getpid());
  for (const mode_t mask : {0, 077}) {
    const mode_t before = umask(mask);
    EXPECT_TRUE(listen_on("unix:" + path).ok());
    umask(before);
    EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0660});
    std::filesystem::remove(path);
  }
}

}  // namespace
}  // namespace tallyrun::api

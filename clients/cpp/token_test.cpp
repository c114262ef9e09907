#include <dlfcn.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include <fstream>

#include "base/known_issue.h"
#include "clients/cpp/signer.h"

// Last, since it defines macros with everyday names.
#include <p11-kit/pkcs11.h>

namespace tallyrun::client {
namespace {

class Token : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(home_ / "tokens");
    std::ofstream{home_ / "conf"} << "directories.tokendir = " << (home_ / "tokens").string() << '\n';
    setenv("SOFTHSM2_CONF", (home_ / "conf").c_str(), 1);
    const std::string make = fmt::format(
        "cd '{}' && softhsm2-util --init-token --free --label bank --pin 1234 --so-pin 4321 && "
        "openssl genpkey -algorithm ed25519 -out key && "
        "softhsm2-util --import key --token bank --label ledger --id 01 --pin 1234",
        home_.string());
    ASSERT_EQ(std::system(make.c_str()), 0);
  }
  void TearDown() override {
    look_for_an_absent_token();  // which stops the module
    std::filesystem::remove_all(home_);
  }

  static absl::StatusOr<Signer> open() {
    return Signer::open("pkcs11:token=bank;object=ledger?pin-value=1234");
  }
  static void look_for_an_absent_token() {
    EXPECT_FALSE(Signer::open("pkcs11:token=absent?pin-value=1").ok());
  }

#ifdef __SANITIZE_ADDRESS__
  const __lsan::ScopedDisabler softhsm_leaks_the_curves_name_;
#endif
  const std::filesystem::path home_ = testing::TempDir() + "token-" + std::to_string(getpid());
};

// The program's own, on a module that it loads for itself.
class OwnSession {
 public:
  OwnSession() {
    reinterpret_cast<CK_C_GetFunctionList>(dlsym(library_, "C_GetFunctionList"))(&module_);
    has_started_it_ = module_->C_Initialize(nullptr) == CKR_OK;
    std::array<CK_SLOT_ID, 2> slots{};
    CK_ULONG filled = slots.size();
    EXPECT_EQ(module_->C_GetSlotList(CK_TRUE, nullptr, &filled), CKR_OK);
    EXPECT_EQ(module_->C_GetSlotList(CK_TRUE, slots.data(), &filled), CKR_OK);
    EXPECT_EQ(module_->C_OpenSession(slots[0], CKF_SERIAL_SESSION, nullptr, nullptr, &handle_), CKR_OK);
  }
  OwnSession(const OwnSession&) = delete;
  ~OwnSession() {
    if (has_started_it_) module_->C_Finalize(nullptr);
    dlclose(library_);
  }

  bool is_open() const {
    CK_SESSION_INFO info{};
    return module_->C_GetSessionInfo(handle_, &info) == CKR_OK;
  }

 private:
  void* const library_ = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
  CK_FUNCTION_LIST* module_ = nullptr;
  CK_SESSION_HANDLE handle_ = CK_INVALID_HANDLE;
  bool has_started_it_ = false;
};

TEST_F(Token, IsFoundAgainBesideAnIdleSigner) {
  const absl::StatusOr<Signer> busy = open(), idle = open();
  ASSERT_TRUE(busy.ok() && idle.ok()) << busy.status();

  const std::filesystem::path token = std::filesystem::directory_iterator(home_ / "tokens")->path();
  std::filesystem::rename(token, home_ / "drawer");
  EXPECT_FALSE(busy->sign({}).ok());
  std::filesystem::rename(home_ / "drawer", token);
  EXPECT_EQ(busy->sign({}).status(), absl::OkStatus());
  EXPECT_EQ(idle->sign({}).status(), absl::OkStatus());
}

TEST_F(Token, LeavesAloneAModuleThatTheProgramHasStarted) {
  const OwnSession own;
  ASSERT_TRUE(open().ok());
  look_for_an_absent_token();
  EXPECT_TRUE(own.is_open());
}

TEST_F(Token, LeavesTheProgramsLaterSessionOpenWhenItsLastSignerGoes) {
  std::optional<absl::StatusOr<Signer>> signer = open();
  ASSERT_TRUE(signer->ok());
  const OwnSession own;
  signer.reset();
  EXPECT_TRUE(own.is_open());
}

using KnownIssueOfASharedModule = Token;

TEST_F(KnownIssueOfASharedModule, TheProgramsLaterSessionOutlastsTheSearchForAToken) {
  ASSERT_TRUE(open().ok());
  const OwnSession own;
  look_for_an_absent_token();
  EXPECTED_TO_FAIL(EXPECT_TRUE(own.is_open()));
}

}  // namespace
}  // namespace tallyrun::client

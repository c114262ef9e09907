#include "api/serving/entries.h"

#include <gtest/gtest.h>

#include "rpc/certificates.h"
#include "tallyrun/v1/cuts.pb.h"

namespace tallyrun::api {
namespace {

bool is_refused(const std::string& request) {
  return has_too_many_entries(*v1::ReadCutRequest::descriptor(), as_bytes(request));
}

TEST(Entries, OfTheLargestTrueRequestAreNotTooMany) {
  quorum::Certificate cut;
  v1::ReadCutRequest request;
  for (std::uint32_t origin = 0; origin < 5000; ++origin) {
    cut.streams[member_at(origin)];
    request.mutable_start()->add_positions()->set_origin(origin);
    request.mutable_progress()->mutable_cursor()->add_positions()->set_origin(origin);
  }
  *request.mutable_cut() = rpc::to_message(cut);
  EXPECT_FALSE(is_refused(request.SerializeAsString()));
}

TEST(Entries, AreCountedWhereverTheyLie) {
  v1::ReadCutRequest request;
  for (std::size_t count = 0; count < kEntriesMax / 2; ++count)
    request.mutable_cut()->add_tips()->mutable_seal();
  EXPECT_TRUE(is_refused(request.SerializeAsString()));

  std::string unknown;
  for (std::size_t count = 0; count <= kEntriesMax; ++count) unknown += {'\x78', 0};
  EXPECT_TRUE(is_refused(unknown));
  EXPECT_TRUE(is_refused('\x7b' + unknown + '\x7c')) << "in a group";
}

}  // namespace
}  // namespace tallyrun::api

// The server answers as gRPC's standard says, also to clients that do not follow it.
#include <nghttp2/nghttp2.h>

#include "tests/api/fixture.h"
#include "tests/api/raw_connection.h"

namespace tallyrun::tests {
namespace {

using Fields = std::map<std::string, std::string>;

struct Attempt {
  std::string method = "POST", path = "/tallyrun.v1.Submission/Describe";
  std::string type = "application/grpc", encoding = "identity";
  std::string body = prefixed("");
};

void unpack(nghttp2_hd_inflater* inflater, ByteView block, Fields& fields) {
  for (int flags = 0; (flags & NGHTTP2_HD_INFLATE_FINAL) == 0;) {
    nghttp2_nv field;
    const ssize_t taken = nghttp2_hd_inflate_hd2(inflater, &field, &flags, block.data(), block.size(), 1);
    ASSERT_GE(taken, 0);
    block = block.subspan(taken);
    if ((flags & NGHTTP2_HD_INFLATE_EMIT) != 0)
      fields.emplace(as_text({field.name, field.namelen}), as_text({field.value, field.valuelen}));
  }
  nghttp2_hd_inflate_end_headers(inflater);
}

class Protocol : public Nodes {
 protected:
  // HTTP's status and gRPC's, as "200 0".
  std::string answer_to(const Attempt& attempt) {
    const RawConnection connection{member(0).config.api_listen};
    const Frame headers = Frame::headers({{":method", attempt.method},
                                          {":scheme", "http"},
                                          {":path", attempt.path},
                                          {":authority", "x"},
                                          {"content-type", attempt.type},
                                          {"grpc-encoding", attempt.encoding}});
    connection.send(headers.bytes() + Frame{Frame::kData, Frame::kEndStream, 1, attempt.body}.bytes());
    nghttp2_hd_inflater* inflater = nullptr;
    nghttp2_hd_inflate_new(&inflater);
    Fields fields;
    while (const std::optional<Frame> frame = connection.next_frame_of(1)) {
      if (frame->type == Frame::kHeaders) unpack(inflater, as_bytes(frame->body), fields);
      if ((frame->flags & Frame::kEndStream) != 0) break;
    }
    nghttp2_hd_inflate_del(inflater);
    return fields[":status"] + " " + fields["grpc-status"];
  }
};

std::string with(grpc::StatusCode code) { return "200 " + std::to_string(code); }

TEST_F(Protocol, EachFlawOfACallGetsTheStandardsAnswer) {
  start_network(1);
  EXPECT_EQ(answer_to({}), with(grpc::OK));
  EXPECT_EQ(answer_to({.type = "application/grpc+proto; charset=utf-8"}), with(grpc::OK));
  EXPECT_EQ(answer_to({.encoding = "gzip"}), with(grpc::OK));

  EXPECT_EQ(answer_to({.method = "PUT"}), "405 ");
  for (const char* type : {"text/plain", "application/grpc-web", "application/grpc+json"})
    EXPECT_EQ(answer_to({.type = type}), "415 ") << type;

  const std::string compressed = "\1" + prefixed("x").substr(1);
  EXPECT_EQ(answer_to({.body = ""}), with(grpc::UNIMPLEMENTED));
  EXPECT_EQ(answer_to({.encoding = "gzip", .body = compressed}), with(grpc::UNIMPLEMENTED));
  EXPECT_EQ(answer_to({.body = compressed}), with(grpc::INTERNAL));
  EXPECT_EQ(answer_to({.body = prefixed("\xff")}), with(grpc::INTERNAL));
  EXPECT_EQ(answer_to({.path = "/tallyrun.v1.Submission/Submit", .body = prefixed("\xff")}),
            with(grpc::INTERNAL));
  EXPECT_EQ(answer_to({.body = prefixed(std::string(5000, 'x'))}), with(grpc::RESOURCE_EXHAUSTED));
}

TEST_F(Protocol, ANodeThatStopsSaysWhichCallsItHasTaken) {
  start_network(1);
  const RawConnection connection{member(0).config.api_listen};
  connection.send(Frame::call("/tallyrun.v1.Submission/Describe", 5).bytes() +
                  Frame::only_request("", 5).bytes());
  ASSERT_TRUE(connection.next_frame_of(5));
  ASSERT_EQ(network_->stop(0, SIGTERM), 0);

  std::optional<Frame> frame;
  while ((frame = connection.next_frame()) && frame->type != Frame::kGoAway) continue;
  ASSERT_TRUE(frame);
  EXPECT_EQ(frame->body, std::string("\0\0\0\5\0\0\0\0", 8)) << "stream 5, and no error";
}

TEST_F(Protocol, OutlastsTheResetOfACallThatWasNeverSent) {
  start_network(1);
  const RawConnection connection{member(0).config.api_listen};
  for (const char byte : Frame::cancel(1).bytes()) connection.send({&byte, 1});
  connection.send(Frame::call(Attempt{}.path, 3).bytes() + Frame::only_request("", 3).bytes());
  EXPECT_EQ(connection.next_frame_of(3).value_or(Frame{}).type, Frame::kHeaders);
}

}  // namespace
}  // namespace tallyrun::tests

#include <google/protobuf/util/json_util.h>

#include "lab/client/channel.h"
#include "lab/client/conversations.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::lab {
namespace {

using Depth = Inquiry::Depth;

Claims claims_in(v1::NodeStatus status, Depth depth) {
  Claims claims{.ready = status.ready(), .counters = {status.counters().begin(), status.counters().end()}};
  for (const v1::MemberStatus& member : status.members()) {
    if (member.relay_share() > 0) claims.relay_shares[member.id()] = member.relay_share();
  }
  if (depth == Depth::kSummary) {
    auto& members = *status.mutable_members();
    const auto other = [&](const v1::MemberStatus& member) { return member.id() != status.member(); };
    members.erase(std::remove_if(members.begin(), members.end(), other), members.end());
  }
  if (depth >= Depth::kSummary) {
    google::protobuf::util::JsonPrintOptions options;
    options.preserve_proto_field_names = true;
    if (!google::protobuf::util::MessageToJsonString(status, &claims.json, options).ok()) claims.json.clear();
  }
  return claims;
}

class Observing final : public Channel {
 public:
  explicit Observing(Inquiry& inquiry) : inquiry_{inquiry} {}

 private:
  void act(Moment) override {
    if (asked_ || !(asked_ = inquiry_.question())) return;
    v1::GetStatusRequest request;
    request.set_brief(asked_ == Depth::kBrief);
    call("Monitoring/GetStatus", request,
         {[this](const Slice& bytes) { return take(bytes); },
          [this](const absl::Status&) { asked_.reset(); }});
  }

  bool take(const Slice& bytes) {
    v1::NodeStatus status;
    if (!parse(bytes, status)) return false;
    inquiry_.answer(claims_in(std::move(status), *asked_));
    return true;
  }

  Inquiry& inquiry_;
  std::optional<Depth> asked_;
};

}  // namespace

Opener observing(Inquiry& inquiry) {
  return [&inquiry] { return std::make_unique<Observing>(inquiry); };
}

}  // namespace tallyrun::lab

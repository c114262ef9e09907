#include "api/page.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>

#include "api/diagnosis.h"

namespace tallyrun::api {
namespace {

using nlohmann::json;

// The build writes the files of page/ into this list.
constexpr PageFile kFiles[] = {
#include "page_files.inc"
};

json or_null(std::optional<double> value) { return value ? json(*value) : json(nullptr); }

json sample_json(const Sample& sample) {
  return {{"time", sample.uptime_seconds},
          {"goodput", sample.goodput},
          {"optimum", sample.optimum},
          {"save", or_null(sample.save_seconds)},
          {"confirm", or_null(sample.confirm_seconds)},
          {"round_trip", sample.round_trip_max_seconds},
          {"behind", sample.bytes_behind},
          {"unheld", sample.own_bytes_unheld}};
}

}  // namespace

std::span<const PageFile> page_files() { return kFiles; }

std::string page_data(const v1::NodeStatus& status, const std::deque<Sample>& history) {
  json answers = json::array(), conditions = json::array(), samples = json::array();
  for (const Answer& answer : diagnose(status)) {
    answers.push_back({{"question", answer.question}, {"text", answer.text}, {"concern", answer.concern}});
  }
  for (const v1::MemberStatus& member : status.members()) {
    const Condition condition = condition_of(member, status);
    conditions.push_back({{"name", name_of(condition)}, {"concern", concern_of(condition)}});
  }
  for (const Sample& sample : history) samples.push_back(sample_json(sample));
  return fmt::format(R"({{"status":{},"answers":{},"conditions":{},"history":{}}})", to_json(status),
                     answers.dump(-1, ' ', false, json::error_handler_t::replace), conditions.dump(),
                     samples.dump());
}

std::string to_json(const v1::NodeStatus& status) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string text;
  TALLYRUN_CHECK(google::protobuf::util::MessageToJsonString(status, &text, options).ok());
  return text;
}

}  // namespace tallyrun::api

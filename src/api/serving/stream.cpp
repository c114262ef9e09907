#include "api/serving/stream.h"

#include <fmt/core.h>
#include <nghttp2/nghttp2.h>

#include <array>
#include <charconv>

#include "base/bytes.h"

namespace tallyrun::api {
namespace {

using Fields = std::vector<std::pair<std::string, std::string>>;

// Clients take 8 KiB of metadata by default.
constexpr std::size_t kMessageBytesMax = 4096;

Fields opening_fields() {
  return {{":status", "200"}, {"content-type", "application/grpc"}, {"grpc-accept-encoding", "identity"}};
}

std::string percent_encoded(absl::string_view text) {
  std::string encoded;
  for (const char letter : text) {
    if (encoded.size() >= kMessageBytesMax) break;
    const bool plain = letter >= ' ' && letter <= '~' && letter != '%';
    plain ? encoded += letter : encoded += fmt::format("%{:02X}", static_cast<std::uint8_t>(letter));
  }
  // A field of HTTP/2 may not begin or end with a space.
  if (encoded.ends_with(' ')) encoded.replace(encoded.size() - 1, 1, "%20");
  if (encoded.starts_with(' ')) encoded.replace(0, 1, "%20");
  return encoded;
}

Fields with_ending(Fields fields, const Ending& ending) {
  fields.emplace_back("grpc-status", std::to_string(ending.status.raw_code()));
  if (!ending.status.ok()) fields.emplace_back("grpc-message", percent_encoded(ending.status.message()));
  fields.insert(fields.end(), ending.metadata.begin(), ending.metadata.end());
  return fields;
}

std::vector<nghttp2_nv> view_of(const Fields& fields) {
  const auto bytes = [](const std::string& text) { return const_cast<std::uint8_t*>(as_bytes(text).data()); };
  std::vector<nghttp2_nv> view;
  for (const auto& [name, value] : fields)
    view.push_back({bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE});
  return view;
}

ssize_t offer_data(nghttp2_session*, std::int32_t, std::uint8_t*, std::size_t room, std::uint32_t* flags,
                   nghttp2_data_source* source, void*) {
  const Stream::Offer offer = (*static_cast<Stream::Source*>(source->ptr))(room);
  if (offer.bytes == 0 && !offer.is_last) return NGHTTP2_ERR_DEFERRED;
  if (offer.bytes > 0) *flags |= NGHTTP2_DATA_FLAG_NO_COPY;
  if (offer.is_last) *flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
  return static_cast<ssize_t>(offer.bytes);
}

void end_with(const Stream& stream, const Fields& fields) {
  nghttp2_submit_response(stream.session, stream.id, view_of(fields).data(), fields.size(), nullptr);
  stream.on_queued();
}

}  // namespace

void Stream::take_turns() const {
  constexpr nghttp2_extpri kInTurn{.urgency = NGHTTP2_EXTPRI_DEFAULT_URGENCY, .inc = 1};
  nghttp2_session_change_extpri_stream_priority(session, id, &kInTurn, /*ignore_client_signal=*/1);
}

void Stream::begin_response(Source& source) const {
  const Fields fields = opening_fields();
  const nghttp2_data_provider provider{{.ptr = &source}, offer_data};
  nghttp2_submit_response(session, id, view_of(fields).data(), fields.size(), &provider);
  on_queued();
}

void Stream::resume_response() const {
  nghttp2_session_resume_data(session, id);
  on_queued();
}

void Stream::end_response(const Ending& ending) const {
  const Fields fields = with_ending({}, ending);
  nghttp2_submit_trailer(session, id, view_of(fields).data(), fields.size());
  on_queued();
}

void Stream::end_without_response(const Ending& ending) const {
  end_with(*this, with_ending(opening_fields(), ending));
}

void Stream::refuse_method() const { end_with(*this, {{":status", "405"}, {"allow", "POST"}}); }

void Stream::refuse_content_type() const {
  end_with(*this, {{":status", "415"}, {"accept", "application/grpc"}});
}

void Stream::retire_connection() const {
  nghttp2_submit_goaway(session, NGHTTP2_FLAG_NONE, nghttp2_session_get_last_proc_stream_id(session),
                        NGHTTP2_NO_ERROR, nullptr, 0);
  on_queued();
}

void Stream::allow(std::size_t bytes) const {
  if (bytes == 0) return;
  nghttp2_submit_window_update(session, NGHTTP2_FLAG_NONE, id, static_cast<std::int32_t>(bytes));
  on_queued();
}

void Stream::reset() const {
  nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, id, NGHTTP2_CANCEL);
  on_queued();
}

bool is_grpc_with_protobuf(std::string_view content_type) {
  const std::string_view type = content_type.substr(0, content_type.find_first_of("; "));
  return type == "application/grpc" || type == "application/grpc+proto";
}

std::optional<Duration> parse_timeout(std::string_view text) {
  constexpr std::string_view kLetters = "HMSmun";
  constexpr std::array<Duration, kLetters.size()> kUnits{1h, 1min, 1s, 1ms, 1us, 1ns};
  constexpr Duration kYear = 24h * 365;
  std::uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  const std::size_t unit = text.end() - end == 1 ? kLetters.find(*end) : kLetters.npos;
  if (error != std::errc{} || unit == kLetters.npos || count > kYear / kUnits[unit]) return std::nullopt;
  return count * kUnits[unit];
}

}  // namespace tallyrun::api

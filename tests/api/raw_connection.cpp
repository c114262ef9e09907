#include "tests/api/raw_connection.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <stdexcept>

namespace tallyrun::tests {
namespace {

std::string big_endian(std::size_t number, int bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(number >> 8 * bytes);
  return text;
}

std::uint32_t number_in(std::string_view bytes) {
  std::uint32_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

}  // namespace

RawSocket::RawSocket(const std::string& address)
    : descriptor_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)} {
  const timeval minute{60, 0};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(descriptor_, SOL_SOCKET, option, &minute, sizeof minute);
  const sockaddr_in to{
      AF_INET, htons(std::stoi(address.substr(address.rfind(':') + 1))), {htonl(INADDR_LOOPBACK)}};
  if (connect(descriptor_, reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0)
    throw std::runtime_error{"cannot connect to " + address};
}

RawSocket::~RawSocket() { close(descriptor_); }

bool RawSocket::send(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (sent < 0) return false;
    bytes.remove_prefix(sent);
  }
  return true;
}

std::string RawSocket::receive(std::size_t bytes) const {
  std::string text(bytes, '\0');
  std::size_t filled = 0;
  while (filled < bytes) {
    const ssize_t received = TEMP_FAILURE_RETRY(recv(descriptor_, &text[filled], bytes - filled, 0));
    if (received <= 0) break;
    filled += received;
  }
  text.resize(filled);
  return text;
}

void RawSocket::discard_what_has_come() const {
  std::array<char, 16 << 10> ignored;
  while (recv(descriptor_, ignored.data(), ignored.size(), MSG_DONTWAIT) > 0) continue;
}

Frame Frame::call(std::string_view path, std::uint32_t stream) {
  return headers({{":method", "POST"},
                  {":scheme", "http"},
                  {":path", path},
                  {":authority", "x"},
                  {"te", "trailers"},
                  {"content-type", "application/grpc"}},
                 stream);
}

Frame Frame::headers(std::initializer_list<std::pair<std::string_view, std::string_view>> fields,
                     std::uint32_t stream) {
  Frame frame{kHeaders, kEndHeaders, stream};
  for (const auto& [name, value] : fields)
    frame.body += fmt::format("{:c}{:c}{}{:c}{}", 0, name.size(), name, value.size(), value);
  return frame;
}

Frame Frame::only_request(std::string_view message, std::uint32_t stream) {
  return {kData, kEndStream, stream, prefixed(message)};
}

Frame Frame::cancel(std::uint32_t stream) { return {kReset, kNone, stream, big_endian(8, 4)}; }

Frame Frame::allow(std::uint32_t bytes, std::uint32_t stream) {
  return {kWindow, kNone, stream, big_endian(bytes, 4)};
}

std::string Frame::bytes() const {
  return big_endian(body.size(), 3) + big_endian(type, 1) + big_endian(flags, 1) + big_endian(stream, 4) +
         body;
}

std::string prefixed(std::string_view message) {
  return '\0' + big_endian(message.size(), 4) + std::string{message};
}

RawConnection::RawConnection(const std::string& address, std::uint32_t window) : RawSocket{address} {
  constexpr int kInitialWindow = 4;
  send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" +
       Frame{Frame::kSettings, Frame::kNone, 0, big_endian(kInitialWindow, 2) + big_endian(window, 4)}
           .bytes() +
       Frame{Frame::kSettings, Frame::kAck}.bytes() + Frame::allow(1 << 30, 0).bytes());
}

bool RawConnection::data(std::string_view bytes) const {
  discard_what_has_come();
  return send(Frame{Frame::kData, Frame::kNone, 1, std::string{bytes}}.bytes());
}

std::optional<Frame> RawConnection::next_frame() const {
  const std::string head = receive(9);
  if (head.size() < 9) return std::nullopt;
  return Frame{static_cast<Frame::Type>(head[3]), static_cast<std::uint8_t>(head[4]),
               number_in(head.substr(5)), receive(number_in(head.substr(0, 3)))};
}

std::optional<Frame> RawConnection::next_frame_of(std::uint32_t stream) const {
  std::optional<Frame> frame;
  while ((frame = next_frame()) && frame->stream != stream) continue;
  return frame;
}

}  // namespace tallyrun::tests

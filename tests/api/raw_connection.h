// TCP and HTTP/2 by hand, for what no library will send.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tallyrun::tests {

// To a port on loopback. It waits a minute at most for anything.
class RawSocket {
 public:
  explicit RawSocket(const std::string& address);
  RawSocket(const RawSocket&) = delete;
  ~RawSocket();

  // False once the node has hung up.
  bool send(std::string_view bytes) const;
  // Fewer only if the node has hung up.
  std::string receive(std::size_t bytes) const;
  void discard_what_has_come() const;

 private:
  int descriptor_;
};

struct Frame {
  enum Type : std::uint8_t {
    kData = 0,
    kHeaders = 1,
    kReset = 3,
    kSettings = 4,
    kPing = 6,
    kGoAway = 7,
    kWindow = 8,
    kMore = 9
  };
  enum Flag : std::uint8_t { kNone = 0, kEndStream = 1, kAck = 1, kEndHeaders = 4 };

  Type type = kData;
  std::uint8_t flags = kNone;
  std::uint32_t stream = 0;
  std::string body;

  static Frame call(std::string_view path, std::uint32_t stream = 1);
  static Frame headers(std::initializer_list<std::pair<std::string_view, std::string_view>> fields,
                       std::uint32_t stream = 1);
  static Frame only_request(std::string_view message, std::uint32_t stream = 1);
  static Frame cancel(std::uint32_t stream);
  static Frame allow(std::uint32_t bytes, std::uint32_t stream);

  std::string bytes() const;
};

// A message as it lies in a stream.
std::string prefixed(std::string_view message);

class RawConnection : public RawSocket {
 public:
  // The node may send `window` bytes on each stream.
  explicit RawConnection(const std::string& address, std::uint32_t window = 1 << 30);

  void call(std::string_view path) const { send(Frame::call(path).bytes()); }
  bool data(std::string_view bytes) const;
  // Nothing if the node has hung up.
  std::optional<Frame> next_frame() const;
  // Skips the others.
  std::optional<Frame> next_frame_of(std::uint32_t stream) const;
};

}  // namespace tallyrun::tests

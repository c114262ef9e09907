#include "api/serving/socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <climits>

namespace tallyrun::api {
namespace {

// Twice the longest chain of certificates that is taken.
constexpr std::uint64_t kHandshakeBytesMax = 64 << 10;

std::optional<std::size_t> outcome_of(ssize_t count) {
  if (count > 0) return count;
  return count < 0 && (errno == EAGAIN || errno == EINTR) ? std::optional<std::size_t>{0} : std::nullopt;
}

}  // namespace

Socket::~Socket() {
  SSL_free(tls_);
  if (descriptor_ >= 0) close(descriptor_);
}

Socket::Greeting Socket::greet(const Tls& tls) {
  if (!tls.context) {
    char first = 0;
    const std::optional<std::size_t> count = outcome_of(recv(descriptor_, &first, 1, MSG_PEEK));
    return !count ? Greeting::kFailed : *count > 0 ? Greeting::kDone : Greeting::kUnheard;
  }
  if (tls_ == nullptr) {
    tls_ = SSL_new(tls.context.get());
    if (tls_ == nullptr || SSL_set_fd(tls_, descriptor_) != 1) return Greeting::kFailed;
  }
  const int result = SSL_accept(tls_);
  if (result == 1) return Greeting::kDone;
  if (!outcome_of_tls(result) || BIO_number_read(SSL_get_rbio(tls_)) > kHandshakeBytesMax)
    return Greeting::kFailed;
  if (SSL_want_write(tls_)) return Greeting::kWantsToWrite;
  return BIO_number_written(SSL_get_wbio(tls_)) > 0 ? Greeting::kWantsToRead : Greeting::kUnheard;
}

std::string Socket::client() const {
  return tls_ != nullptr ? common_name_of(SSL_get0_peer_certificate(tls_)) : "";
}

std::optional<std::size_t> Socket::read(MutableByteView to) {
  if (tls_ != nullptr) return outcome_of_tls(SSL_read(tls_, to.data(), static_cast<int>(to.size())));
  return outcome_of(recv(descriptor_, to.data(), to.size(), 0));
}

std::optional<std::size_t> Socket::write(std::span<const ByteView> pieces) {
  if (tls_ != nullptr) return write_records(pieces);
  std::array<iovec, IOV_MAX> vectors;
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::min(pieces.size(), vectors.size())};
  for (std::size_t index = 0; index < message.msg_iovlen; ++index)
    vectors[index] = {const_cast<std::uint8_t*>(pieces[index].data()), pieces[index].size()};
  return outcome_of(sendmsg(descriptor_, &message, MSG_NOSIGNAL));
}

void Socket::gather_records() {
  if (tls_ == nullptr) return;
  BIO* const buffer = BIO_new(BIO_f_buffer());
  TALLYRUN_CHECK(buffer != nullptr && BIO_set_write_buffer_size(buffer, kTlsBufferBytes) == 1 &&
                 BIO_up_ref(SSL_get_wbio(tls_)) == 1);
  SSL_set0_wbio(tls_, BIO_push(buffer, SSL_get_wbio(tls_)));
}

// What waits in the buffer does not count as written, so the caller comes back when the socket has room.
std::optional<std::size_t> Socket::write_records(std::span<const ByteView> pieces) {
  BIO* const buffer = SSL_get_wbio(tls_);
  if (buffer == SSL_get_rbio(tls_)) return write_record(pieces.front(), pieces.subspan(1));
  const auto buffered = [&] { return BIO_ctrl_wpending(buffer); };
  if (gathered_ == 0) {
    for (std::size_t done = 0; !pieces.empty() && buffered() + 2 * kRecordBytes <= kTlsBufferBytes;) {
      const std::optional<std::size_t> count = write_record(pieces.front().subspan(done), pieces.subspan(1));
      if (!count) return std::nullopt;
      if (*count == 0) break;
      gathered_ += *count;
      for (done += *count; !pieces.empty() && done >= pieces.front().size(); pieces = pieces.subspan(1))
        done -= pieces.front().size();
    }
  }
  if (BIO_flush(buffer) <= 0 && !BIO_should_retry(buffer)) return std::nullopt;
  const std::size_t count = gathered_ - std::min(gathered_, buffered());
  gathered_ -= count;
  return count;
}

std::optional<std::size_t> Socket::write_record(ByteView first, std::span<const ByteView> others) {
  if (first.size() >= kRecordBytes) return outcome_of_tls(SSL_write(tls_, first.data(), kRecordBytes));
  std::array<std::uint8_t, kRecordBytes> record;
  std::ranges::copy(first, record.begin());
  std::size_t size = first.size();
  for (; !others.empty() && size < record.size(); others = others.subspan(1)) {
    const std::size_t count = std::min(others.front().size(), record.size() - size);
    std::memcpy(record.data() + size, others.front().data(), count);
    size += count;
  }
  return outcome_of_tls(SSL_write(tls_, record.data(), static_cast<int>(size)));
}

std::optional<std::size_t> Socket::outcome_of_tls(int result) {
  if (result > 0) return result;
  const int error = SSL_get_error(tls_, result);
  ERR_clear_error();
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
  return std::nullopt;
}

void Socket::hang_up() const { shutdown(descriptor_, SHUT_RDWR); }

}  // namespace tallyrun::api

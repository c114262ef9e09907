#include "net/receiver.h"

#include <poll.h>

namespace tallyrun::net {
namespace {

// After emptying the socket, threads let datagrams gather this long rather than wake for each.
constexpr Duration kGatherTime = 1ms;
constexpr std::size_t kQueuesLent = 3;

}  // namespace

Receiver::Receiver(std::function<void()> wake, UdpSocket& socket, Keyring& keyring, Paths& paths,
                   Counters& counters)
    : wake_{std::move(wake)}, socket_{socket}, keyring_{keyring}, paths_{paths}, counters_{counters} {}

Receiver::~Receiver() {
  const std::lock_guard lock{mutex_};
  stopping_ = true;
  taken_.notify_all();
  shutdown(socket_.descriptor(), SHUT_RD);  // ends the poll, though it reports that UDP is not connected
}

void Receiver::set_threads(std::size_t threads, std::size_t queue_bytes) {
  queue_bytes_ = queue_bytes;
  while (threads_.size() < threads) threads_.emplace_back([this] { work(); });
}

std::optional<Opened> Receiver::take() {
  if (threads_.empty()) {
    socket_.receive(own_inbox_);
    if (own_inbox_.messages().empty()) return std::nullopt;
    return open(own_inbox_, own_cipher_);
  }
  const std::lock_guard lock{mutex_};
  if (queue_.empty()) return std::nullopt;
  Opened opened = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= opened.storage.size();
  opened.more_waiting = !queue_.empty();
  taken_.notify_all();
  return opened;
}

void Receiver::work() {
  pthread_setname_np(pthread_self(), "open");
  Cipher cipher;
  std::unique_lock reading{reading_, std::defer_lock};
  while (true) {
    if (!reading) reading.lock();
    Inbox inbox;
    const std::optional<std::uint64_t> ticket = read(inbox);
    if (!ticket) return;
    // The other threads sleep for as long as one keeps up.
    if (inbox.full()) reading.unlock();
    Opened opened = open(inbox, cipher);
    lend(opened);
    turnstile_.pass(*ticket, [&] { hand_over(std::move(opened)); });
  }
}

std::optional<std::uint64_t> Receiver::read(Inbox& inbox) {
  std::this_thread::sleep_until(next_read_at_);
  while (!stopping_) {
    socket_.receive(inbox);
    if (!inbox.messages().empty()) {
      if (!inbox.full()) next_read_at_ = std::chrono::steady_clock::now() + kGatherTime;
      return next_ticket_++;
    }
    pollfd readable{socket_.descriptor(), POLLIN};
    poll(&readable, 1, -1);
  }
  return std::nullopt;
}

// Whoever keeps a datagram keeps all its storage, so only so much may be out at once.
void Receiver::lend(Opened& opened) {
  opened.may_be_kept = *lent_bytes_ < kQueuesLent * queue_bytes_;
  if (!opened.may_be_kept) return;
  const Slice storage = opened.storage;
  *lent_bytes_ += storage.size();
  const auto give_back = [storage, lent_bytes = lent_bytes_](const void*) { *lent_bytes -= storage.size(); };
  opened.storage = {std::shared_ptr<const void>{nullptr, give_back}, storage.view()};
}

void Receiver::hand_over(Opened opened) {
  if (opened.datagrams.empty()) return;
  std::unique_lock lock{mutex_};
  taken_.wait(lock, [&] { return stopping_ || queued_bytes_ <= queue_bytes_; });
  queued_bytes_ += opened.storage.size();
  queue_.push_back(std::move(opened));
  lock.unlock();
  wake_();
}

Opened Receiver::open(Inbox& inbox, Cipher& cipher) {
  Opened opened{.storage = inbox.storage(), .more_waiting = inbox.full()};
  std::size_t datagrams = 0;
  for (const Message& message : inbox.messages())
    datagrams += message.bytes.size() / std::max<std::size_t>(message.segment_bytes, kSealBytes) + 1;
  opened.runs.reserve(inbox.messages().size());
  opened.datagrams.reserve(datagrams);
  for (const Message& message : inbox.messages()) open(message, inbox, cipher, opened);
  return opened;
}

// In place, since the kernel's copy has just brought those bytes into the cache.
void Receiver::open(const Message& message, Inbox& inbox, Cipher& cipher, Opened& opened) {
  std::shared_ptr<Session> session;
  bool run_begun = false;
  message.for_each_datagram([&](ByteView sealed) {
    // IPv6 carries a few bytes more than any node sends, or could send back.
    const std::optional<SealHeader> header =
        sealed.size() <= kMessageBytesMax ? read_seal_header(sealed) : std::nullopt;
    if (header &&
        (!session || session->peer != header->sender || session->key_number != header->key_number)) {
      session = keyring_.for_opening(header->sender, header->key_number, message.arrived_at);
      run_begun = false;
    }
    if (!header || !session ||
        !cipher.open(session->opening_key, sealed, inbox.writable(&sealed[kSealHeaderBytes]))) {
      ++counters_.datagrams_unreadable;
      if (header) paths_.on_unreadable(header->sender, message.arrived_at);
      return;
    }
    if (!std::exchange(run_begun, true)) opened.runs.push_back({session, message.peer, message.arrived_at});
    ++opened.runs.back().count;
    opened.datagrams.push_back(
        {header->counter, sealed.subspan(kSealHeaderBytes, sealed.size() - kSealBytes)});
  });
}

}  // namespace tallyrun::net

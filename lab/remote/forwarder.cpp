#include "lab/remote/forwarder.h"

#include <asio.hpp>
#include <thread>

#include "lab/load/connection.h"
#include "lab/wan/punctual.h"

namespace tallyrun::lab {
namespace {

using asio::ip::tcp;

tcp::endpoint endpoint_of(sockaddr_in address) {
  return {asio::ip::address_v4{ntohl(address.sin_addr.s_addr)}, ntohs(address.sin_port)};
}

// Two connections joined. When either ends, both do.
class Splice : public std::enable_shared_from_this<Splice> {
 public:
  Splice(tcp::socket client, tcp::socket node) : ends_{std::move(client), std::move(node)} {}

  void copy_from(std::size_t end) {
    const auto written = [this, self = shared_from_this(), end](asio::error_code error, std::size_t) {
      error ? close() : copy_from(end);
    };
    ends_[end].async_read_some(
        asio::buffer(buffers_[end]), [this, end, written](asio::error_code error, std::size_t size) {
          error ? close() : asio::async_write(ends_[1 - end], asio::buffer(buffers_[end], size), written);
        });
  }

 private:
  void close() {
    asio::error_code ignored;
    for (tcp::socket& end : ends_) end.close(ignored);
  }

  std::array<tcp::socket, 2> ends_;
  std::array<std::array<char, 1 << 16>, 2> buffers_{};
};

struct Entrance : std::enable_shared_from_this<Entrance> {
  Entrance(asio::io_context& context, sockaddr_in outside, const wan::Site& its_site, sockaddr_in inside)
      : acceptor{context, endpoint_of(outside)}, site{its_site}, api{endpoint_of(inside)} {}

  void accept() {
    acceptor.async_accept([this, self = shared_from_this()](asio::error_code error, tcp::socket client) {
      if (!error) join(std::move(client));
      accept();
    });
  }

  void join(tcp::socket client) {
    tcp::socket node{acceptor.get_executor()};
    asio::error_code error;
    site.run_inside([&] { node.open(tcp::v4(), error); });
    if (error) return;
    tune_tcp_socket(node.native_handle());
    tune_tcp_socket(client.native_handle());
    node.connect(api, error);
    if (error) return;
    const auto splice = std::make_shared<Splice>(std::move(client), std::move(node));
    splice->copy_from(0);
    splice->copy_from(1);
  }

  tcp::acceptor acceptor;
  const wan::Site& site;
  tcp::endpoint api;
};

}  // namespace

struct Forwarder::Parts {
  asio::io_context context;
  std::jthread thread{[this] {
    ::pthread_setname_np(::pthread_self(), "forwarder");
    wan::ask_to_be_punctual(wan::Urgency::kClients);
    const auto busy = asio::make_work_guard(context);
    context.run();
  }};
};

Forwarder::Forwarder() : parts_{std::make_unique<Parts>()} {}
Forwarder::~Forwarder() { parts_->context.stop(); }

absl::Status Forwarder::add(sockaddr_in outside, const wan::Site& site, sockaddr_in inside) try {
  std::make_shared<Entrance>(parts_->context, outside, site, inside)->accept();
  return absl::OkStatus();
} catch (const asio::system_error& error) {
  return absl::UnavailableError(std::string{"cannot listen for a site's clients: "} + error.what());
}

}  // namespace tallyrun::lab

#include "clients/cpp/tether.h"

#include <grpc/grpc.h>

namespace tallyrun::client {

using namespace grpc::experimental;

// Lives in its call's context. It keeps gRPC's own handle, since the context may be half destroyed when
// another thread comes to end the call.
class Tether::Tie : public Interceptor {
 public:
  Tie(std::shared_ptr<Tether> tether, std::size_t node, grpc::ClientContext& context)
      : tether_{std::move(tether)}, node_{node}, context_{context} {}

  ~Tie() override {
    if (call_ == nullptr) return;
    std::unique_lock lock{tether_->mutex_};
    tether_->calls_.erase(call_);
    lock.unlock();
    grpc_call_unref(call_);
  }

  void Intercept(InterceptorBatchMethods* batch) override {
    if (batch->QueryInterceptionHookPoint(InterceptionHookPoints::PRE_SEND_INITIAL_METADATA)) {
      grpc_call_ref(call_ = context_.c_call());
      std::unique_lock lock{tether_->mutex_};
      tether_->calls_.emplace(call_, node_);
      lock.unlock();
      tether_->end_strays();
    }
    batch->Proceed();
  }

 private:
  const std::shared_ptr<Tether> tether_;
  const std::size_t node_;
  grpc::ClientContext& context_;
  grpc_call* call_ = nullptr;
};

class Tether::Tying : public ClientInterceptorFactoryInterface {
 public:
  Tying(std::shared_ptr<Tether> tether, std::size_t node, const void* spared)
      : tether_{std::move(tether)}, node_{node}, spared_{spared} {}

  Interceptor* CreateClientInterceptor(ClientRpcInfo* call) override {
    return call->client_context() == spared_ ? nullptr : new Tie{tether_, node_, *call->client_context()};
  }

 private:
  const std::shared_ptr<Tether> tether_;
  const std::size_t node_;
  const void* const spared_;
};

Tether::Interceptors Tether::interceptors(std::size_t node, const void* spared) {
  Interceptors interceptors;
  interceptors.push_back(std::make_unique<Tying>(shared_from_this(), node, spared));
  return interceptors;
}

void Tether::move_to(absl::StatusOr<std::size_t> node) {
  const std::lock_guard lock{mutex_};
  node_ = std::move(node);
}

void Tether::end_strays() {
  std::vector<grpc_call*> strays;
  std::unique_lock lock{mutex_};
  const absl::Status failure = node_.status();
  for (const auto& [call, node] : calls_) {
    if (!failure.ok() || node != *node_) grpc_call_ref(strays.emplace_back(call));
  }
  lock.unlock();
  if (strays.empty()) return;
  const absl::Status why =
      failure.ok() ? absl::UnavailableError("the client has gone to the member's other node") : failure;
  for (grpc_call* call : strays) {
    grpc_call_cancel_with_status(call, static_cast<grpc_status_code>(why.code()),
                                 std::string{why.message()}.c_str(), nullptr);
    grpc_call_unref(call);
  }
}

}  // namespace tallyrun::client

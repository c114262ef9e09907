#include "api/router.h"

namespace tallyrun::api {

void Router::add(const Route& route, Handler handler) {
  services_.insert(route.service);
  entries_.push_back({"/" + route.service + "/" + route.method, route.role, route.threads,
                      Budget{route.calls_max}, route.request_bytes_max, std::move(handler)});
  // As the generated code does it; no handler means that we ask for the calls ourselves.
  AddMethod(new grpc::internal::RpcServiceMethod{entries_.back().path.c_str(),
                                                 grpc::internal::RpcMethod::BIDI_STREAMING, nullptr});
  MarkMethodRaw(static_cast<int>(entries_.size()) - 1);
}

void Router::serve(ThreadGroup threads, const std::shared_ptr<rpc::Loop>& loop) {
  loop->post([this, threads, loop] {
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      if (entries_[index].threads == threads) accept(static_cast<int>(index), loop);
    }
  });
}

void Router::accept(int index, const std::shared_ptr<rpc::Loop>& loop) {
  const auto call = std::make_shared<Call>(loop);
  void* const over = loop->then([call](bool) { call->on_over(); });
  call->context_.AsyncNotifyWhenDone(over);

  void* const accepted = loop->then([this, index, call, over](bool ok) {
    if (!ok) return call->loop()->forget(over);
    accept(index, call->loop());
    Entry& entry = entries_[index];
    if (!call->open()) return;
    if (!roles_.empty()) {
      if (absl::Status allowed = roles_.check(call->client(), entry.role); !allowed.ok())
        return call->finish(allowed);
    }
    if (entry.calls.spent()) return call->finish(absl::UnavailableError("too many calls of " + entry.path));
    call->keep(entry.calls.charge(1));
    call->request_bytes_max_ = entry.request_bytes_max;
    entry.handler(*call);
  });
  auto* const queue = static_cast<grpc::ServerCompletionQueue*>(loop->queue());
  RequestAsyncBidiStreaming(index, &call->context_, &call->stream_, queue, queue, accepted);
}

}  // namespace tallyrun::api

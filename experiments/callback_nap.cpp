// callback_nap callback|queue SEED: the milliseconds that each of 40 calls to an idle gRPC server takes.
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/grpcpp.h>
#include <sys/wait.h>
#include <unistd.h>
#include <algorithm>
#include <random>
#include <thread>
#include "tallyrun/v1/monitoring.grpc.pb.h"
using namespace tallyrun::v1;
using namespace std::chrono;
extern "C" unsigned gpr_cpu_num_cores() { return 1; }
extern "C" unsigned gpr_cpu_current_cpu() { return 0; }
struct CB : Monitoring::CallbackService {
  grpc::ServerUnaryReactor* GetStatus(grpc::CallbackServerContext* c, const GetStatusRequest*,
                                      NodeStatus*) override {
    auto* r = c->DefaultReactor();
    r->Finish(grpc::Status::OK);
    return r;
  }
};
int main(int, char** v) {
  std::string mode = v[1], a = std::string("unix:/tmp/nap-") + v[1] + v[2];
  pid_t p = fork();
  if (!p) {
    grpc::ServerBuilder b;
    b.AddListeningPort(a, grpc::InsecureServerCredentials());
    if (mode == "callback") {
      CB s;
      b.RegisterService(&s);
      auto x = b.BuildAndStart();
      x->Wait();
    }
    Monitoring::AsyncService s;
    b.RegisterService(&s);
    auto q = b.AddCompletionQueue();
    auto x = b.BuildAndStart();
    for (;;) {
      grpc::ServerContext c;
      GetStatusRequest r;
      grpc::ServerAsyncResponseWriter<NodeStatus> w(&c);
      void* t;
      bool ok;
      s.RequestGetStatus(&c, &r, &w, q.get(), q.get(), &c);
      q->Next(&t, &ok);
      w.Finish({}, grpc::Status::OK, &c);
      q->Next(&t, &ok);
    }
  }
  sleep(1);
  auto st = Monitoring::NewStub(grpc::CreateChannel(a, grpc::InsecureChannelCredentials()));
  std::mt19937 g(atoi(v[2]));
  for (int i = 0; i < 41; i++) {
    grpc::ClientContext c;
    NodeStatus s;
    auto t = steady_clock::now();
    st->GetStatus(&c, {}, &s);
    if (i) printf("%.1f\n", duration<double, std::milli>(steady_clock::now() - t).count());
    usleep(500000 + g() % 1500000);
  }
  kill(p, 9);
}

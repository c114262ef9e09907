// The tarball's bin/tallyrun. It is static, so it needs nothing of the host, and it starts the real program
// with the loader and the libraries that lie beside that, wherever the tarball was unpacked.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <unistd.h>

static _Noreturn void fail(const char* what) {
  fprintf(stderr, "tallyrun: cannot start %s: %m\n", what);
  exit(127);
}

static char* above(const char* self, const char* name) {
  char* path = NULL;
  if (asprintf(&path, "%.*s/../%s", (int)(strrchr(self, '/') - self), self, name) < 0) fail(name);
  return path;
}

int main(int argc, char** argv) {
  char* const self = realpath((const char*)getauxval(AT_EXECFN), NULL);
  if (self == NULL || argc < 1 || setenv("TALLYRUN_LAUNCHER", self, 1) != 0) fail("itself");

  // The loader gives the process its name.
  char* const opening[] = {above(self, "lib/tallyrun"), "--library-path", above(self, "lib"), above(self, "libexec/tallyrun")};
  char** const words = calloc(sizeof opening / sizeof *opening + argc, sizeof *words);
  if (words == NULL) fail(self);
  memcpy(mempcpy(words, opening, sizeof opening), argv + 1, argc * sizeof *argv);
  execv(words[0], words);
  fail(words[0]);
}

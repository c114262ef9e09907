# Three Debian packages: the node, the Python client and the C++ client. `make package` builds them,
# and `make release` also the node's tarball.
add_custom_command(
  OUTPUT tallyrun.1.gz
  COMMAND ${DEBIAN_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/manual.py $<TARGET_FILE:tallyrun> tallyrun.1.gz
  DEPENDS tallyrun manual.py tallyrun.1.in)
add_custom_target(manual ALL DEPENDS tallyrun.1.gz)

if(NOT TALLYRUN_SANITIZE)
  add_executable(launcher launcher.c)
  target_compile_definitions(launcher PRIVATE _GNU_SOURCE)
  target_link_options(launcher PRIVATE -static-pie -fuse-ld=bfd -s)
endif()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME node)
install(TARGETS tallyrun)
install(FILES tallyrun.service tallyrun-port.service DESTINATION /lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME tallyrun.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME tallyrun.conf)
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 30-tallyrun.conf)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME tallyrun)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tallyrun.1.gz DESTINATION share/man/man1)
install(FILES node.toml ../monitoring/alerts.yml ../monitoring/dashboard.json DESTINATION share/tallyrun)
install(DIRECTORY ../proto/tallyrun DESTINATION share/tallyrun/proto)
set(documents ${CMAKE_CURRENT_BINARY_DIR}/documents)
install(CODE "
  file(REMOVE_RECURSE \"${documents}\")
  execute_process(COMMAND ${DEBIAN_PYTHON} \"${CMAKE_CURRENT_SOURCE_DIR}/documents.py\" \"${documents}\"
    COMMAND_ERROR_IS_FATAL ANY)")
install(DIRECTORY ${documents}/ DESTINATION share/doc/tallyrun)
install(FILES ../LICENSE DESTINATION share/doc/tallyrun RENAME copyright)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME python)
install(DIRECTORY ${PROJECT_BINARY_DIR}/python/tallyrun DESTINATION lib/python3/dist-packages
  PATTERN __pycache__ EXCLUDE)
install(FILES ../LICENSE DESTINATION share/doc/python3-tallyrun RENAME copyright)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME cpp)
if(IPSEC_MB)
  set(ipsec_mb_flag " -lIPSec_MB")
  set(ipsec_mb_package ", libipsec-mb-dev")
endif()
configure_file(tallyrun.pc.in tallyrun.pc @ONLY)
install(TARGETS client rpc quorum ledger ed25519 base proto ARCHIVE DESTINATION lib/tallyrun)
install(DIRECTORY ../src/base ../src/ledger ${PROJECT_BINARY_DIR}/proto/tallyrun DESTINATION include/tallyrun
  FILES_MATCHING PATTERN *.h)
install(FILES ../clients/cpp/certificates.h ../clients/cpp/cut_reader.h
  ../clients/cpp/node.h ../clients/cpp/producer.h ../clients/cpp/signer.h ../clients/cpp/subscriber.h
  ../clients/cpp/envelope.h ../clients/cpp/record_producer.h ../clients/cpp/record_reader.h ../clients/cpp/shares.h
  DESTINATION include/tallyrun/clients/cpp)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tallyrun.pc DESTINATION lib/pkgconfig)
install(FILES ../LICENSE DESTINATION share/doc/libtallyrun-dev RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Tallyrun project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "all-to-all multicast of signed batches over wide-area networks")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_NODE_PACKAGE_NAME tallyrun)
set(CPACK_DEBIAN_NODE_PACKAGE_SECTION net)
set(CPACK_DEBIAN_NODE_DESCRIPTION "A member's node, its systemd unit, and the commands that operate it.")
set(CPACK_DEBIAN_NODE_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_NODE_PACKAGE_DEPENDS "systemd | systemd-sysusers, systemd | systemd-tmpfiles")
file(GLOB CPACK_DEBIAN_NODE_PACKAGE_CONTROL_EXTRA debian/*)

set(CPACK_DEBIAN_PYTHON_PACKAGE_NAME python3-tallyrun)
set(CPACK_DEBIAN_PYTHON_PACKAGE_SECTION python)
set(CPACK_DEBIAN_PYTHON_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PYTHON_DESCRIPTION "The Python client.")
set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "python3, python3-cryptography, python3-grpcio, python3-nacl, python3-protobuf, python3-zstandard")
set(CPACK_DEBIAN_PYTHON_PACKAGE_SUGGESTS "tallyrun, python3-pykcs11")  # to check rosters, and for tokens

set(CPACK_DEBIAN_CPP_PACKAGE_NAME libtallyrun-dev)
set(CPACK_DEBIAN_CPP_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CPP_DESCRIPTION "The C++ client: headers and static libraries.")
set(CPACK_DEBIAN_CPP_PACKAGE_DEPENDS
  "libabsl-dev, libfmt-dev, libgrpc++-dev, libp11-kit-dev, libprotobuf-dev, libsodium-dev, libssl-dev, libtomlplusplus-dev, libzstd-dev${ipsec_mb_package}")
include(CPack)

# From the inside out: a folder may use only those before it.
foreach(folder scenario wan powerloss history judge html load client nats run)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()

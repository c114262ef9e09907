# A script that the build runs. It fails if one of FILES includes a header of this project from outside FOLDERS.
cmake_minimum_required(VERSION 3.25)
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root)

foreach(file ${FILES})
  cmake_path(GET file PARENT_PATH home)
  file(STRINGS ${file} includes REGEX "^# *include")
  list(TRANSFORM includes REPLACE "^[^\"<]*[\"<]([^\">]*).*" "\\1")
  foreach(include ${includes})
    foreach(base ${home} ${root}/src ${root})
      cmake_path(SET header NORMALIZE ${base}/${include})
      cmake_path(GET header PARENT_PATH folder)
      if(EXISTS ${header} AND NOT folder IN_LIST FOLDERS)
        message(SEND_ERROR "${file} may not include ${include}: "
          "a folder may use only those that it declares, and that come before it")
      endif()
    endforeach()
  endforeach()
endforeach()

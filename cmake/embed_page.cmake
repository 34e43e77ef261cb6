# Writes the C++ source that holds the files of src/view/page. Editing one makes the next build do so again.
function(embed_page source)
  file(GLOB files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/view/page/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
  foreach(file ${files})
    get_filename_component(name ${file} NAME)
    file(READ ${file} text)
    string(APPEND entries "{\"${name}\", R\"embedded(${text})embedded\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include "view/page_files.h"

const std::map<std::string_view, std::string_view>& myelin::page_files() {
  static const std::map<std::string_view, std::string_view> kFiles{@entries@};
  return kFiles;
}
]])
endfunction()

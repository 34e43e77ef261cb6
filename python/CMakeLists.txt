find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m pybind11 --cmakedir
                OUTPUT_VARIABLE pybind11_DIR OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(pybind11 CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS bindings/*.cpp)
pybind11_add_module(_core NO_EXTRAS ${sources})
target_link_libraries(_core PRIVATE fork)
# Other extensions in the process bring their own fmt and Asio.
target_link_options(_core PRIVATE LINKER:--exclude-libs,ALL LINKER:-Bsymbolic)

if(SKBUILD)
  install(TARGETS _core DESTINATION myelin COMPONENT wheel)
  install(TARGETS myelin DESTINATION myelin/bin COMPONENT wheel)
  install(PROGRAMS launcher.py DESTINATION ${SKBUILD_SCRIPTS_DIR} RENAME myelin COMPONENT wheel)
else()
  # The package as a wheel has it, but made of links, for PYTHONPATH=build/python.
  set(package ${CMAKE_CURRENT_BINARY_DIR}/myelin)
  set_target_properties(_core PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package})
  file(MAKE_DIRECTORY ${package}/bin)
  file(CREATE_LINK ${CMAKE_BINARY_DIR}/myelin ${package}/bin/myelin SYMBOLIC)
  file(GLOB parts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/myelin myelin/*)
  foreach(part ${parts})
    file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/myelin/${part} ${package}/${part} SYMBOLIC)
  endforeach()

  # A wheel puts pyNN/myelin.py into PyNN's own folder. Here that folder is made of links too.
  set(pynn ${CMAKE_CURRENT_BINARY_DIR}/pyNN)
  file(MAKE_DIRECTORY ${pynn})
  file(GLOB parts ${Python_SITELIB}/pyNN/* pyNN/myelin.py)
  foreach(part ${parts})
    cmake_path(GET part FILENAME name)
    file(CREATE_LINK ${part} ${pynn}/${name} SYMBOLIC)
  endforeach()

  # What benchmarks/python_client.py compares the package with.
  add_executable(read_bench ${PROJECT_SOURCE_DIR}/benchmarks/client/read_bench.cpp)
  target_link_libraries(read_bench PRIVATE client)
endif()

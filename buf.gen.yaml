# Regenerate with: go generate .
version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: module=rowlock
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: module=rowlock,features=marshal+unmarshal+unmarshal_unsafe+size
    exclude_types: [rowlock.v1]
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: module=rowlock,features=marshal+unmarshal+size
    types: [rowlock.v1.Command, rowlock.v1.Answer]
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-connect-go]
    out: .
    opt: module=rowlock,package_suffix=,simple

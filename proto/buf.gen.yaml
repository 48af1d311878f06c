version: v2
plugins:
  - local: ../.tools/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: ../.tools/protoc-gen-go-vtproto
    out: .
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+size+clone+pool
      - pool=github.com/tidewater-imaging/varve/proto/consensuspb.Batch
      - pool=github.com/tidewater-imaging/varve/proto/consensuspb.Message
      - pool=github.com/tidewater-imaging/varve/proto/consensuspb.Sums

# Shards, commands and their results are decoded without copying their bytes, which only these messages need.
version: v2
plugins:
  - local: ../.tools/protoc-gen-go-vtproto
    out: .
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone

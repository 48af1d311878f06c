# The binary is static, so the image holds nothing else:
#
#   make && docker build -t varve .
#
# docs/operating.md says how to run it.
FROM scratch
COPY bin/varve /varve
USER 65532:65532
ENV VARVE_DIR=/data VARVE_LISTEN=:9400 VARVE_LOG_FORMAT=json
EXPOSE 9400
ENTRYPOINT ["/varve"]
CMD ["serve"]

# Build it in the repository's top directory: docker build -f deploy/Dockerfile -t ledgerlog .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd/ledgerlog cmd/ledgerlog
COPY internal internal
COPY proto proto
# The version that status shows. By default it is a hash of the source, since the build has no .git.
ARG VERSION
RUN version=${VERSION:-source-$(find . -type f -exec sha256sum {} + | LC_ALL=C sort | sha256sum | cut -c 1-12)} && \
    CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/ledgerlog/ledgerlog/internal/server.version=$version" \
    -o /image/ledgerlog ./cmd/ledgerlog && mkdir /image/data /image/tmp

FROM scratch
COPY --from=build /image/ledgerlog /ledgerlog
COPY --from=build --chown=65532:65532 /image/data /data
# An archive in S3 needs the public authorities, and `archive verify` needs a temporary directory.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /image/tmp /tmp
USER 65532:65532
ENV LEDGERLOG_CONFIG=/etc/ledgerlog/cluster.toml LEDGERLOG_DIR=/data
VOLUME /data
EXPOSE 7400 7401
ENTRYPOINT ["/ledgerlog"]
CMD ["start", "--listen-client", ":7400", "--listen-peer", ":7401"]

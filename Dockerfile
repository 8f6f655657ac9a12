FROM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY api api
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /varve ./cmd/varve

FROM debian:bookworm-slim
# The CSI driver runs mkfs, mount, resize2fs and xfs_growfs. The node's init container runs modprobe.
RUN apt-get update \
    && apt-get install -y --no-install-recommends e2fsprogs kmod mount xfsprogs \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /varve /usr/local/bin/varve
ENTRYPOINT ["varve"]

# docker build --build-arg VERSION=0.6.0 --tag REGISTRY/epochstore:0.6.0 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
ARG TARGETOS TARGETARCH VERSION
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -tags timetzdata \
    -ldflags "-s -w -X $(go list ./internal/cli).releaseVersion=$VERSION" -o /image/epochstore ./cmd/epochstore \
  && install -D -m 644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt \
  && install -d -m 1777 /image/tmp \
  && install -d -o 65532 -g 65532 /image/var/lib/epochstore

FROM scratch
COPY --from=build /image /
USER 65532:65532
EXPOSE 4317 4318 4319
ENTRYPOINT ["/epochstore"]

# Build from the repository root: docker build -f deploy/Dockerfile -t proofjoin .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /proofjoin ./cmd/proofjoin

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /proofjoin /usr/local/bin/proofjoin
# Mount the replica's directory here. It must belong to user 65532.
VOLUME /replica
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/proofjoin"]
CMD ["serve", "--dir", "/replica", "--log-json"]

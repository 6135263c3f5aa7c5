# The static binary, and nothing else. Build it in a clone, so that "rowlock --version" can name the commit.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -o /image/rowlock ./cmd/rowlock
RUN mkdir /data

FROM scratch
COPY --from=build /image/rowlock /rowlock
COPY --from=build --chown=65532:65532 /data /var/lib/rowlock
USER 65532:65532
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["/rowlock"]

# The `embank` command alone, for servers, coordinators and operators. Trainers install the wheel.
#
#   docker build -f deploy/Dockerfile -t embank:0.6.0 .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
# Cargo reads the manifest of every member of the workspace, whether or not it builds it.
COPY benchmarks benchmarks
COPY testing testing
RUN cargo build --release --locked -p embank-cli

FROM debian:bookworm-slim
# For checkpoints on S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/embank /usr/local/bin/
RUN install -d -o 65532 -g 65532 /var/lib/embank
USER 65532:65532
ENV EMBANK_LOG_FORMAT=json
ENTRYPOINT ["embank"]

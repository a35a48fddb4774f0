# After `make dist`: docker build --tag leaseflow --file packaging/Dockerfile target/dist
#
# The image installs the Debian package, so a base that is too old for the program fails here.
ARG BASE=debian:bookworm-slim
FROM $BASE

# A fixed number, so that a volume keeps its owner from one image to the next.
RUN --mount=type=bind,target=/dist \
    groupadd --gid 7400 leaseflow \
    && useradd --uid 7400 --gid 7400 --home-dir /var/lib/leaseflow leaseflow \
    && apt-get update \
    && apt-get install --yes --no-install-recommends /dist/leaseflow_*.deb \
    && rm -rf /var/lib/apt/lists/*

USER 7400:7400
WORKDIR /var/lib/leaseflow
# A worker's ports for clients and for peers, and a store node's.
EXPOSE 7400 7401 7500 7501
ENTRYPOINT ["leaseflow"]
CMD ["--help"]

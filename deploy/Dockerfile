# Build it in the unpacked release archive: docker build -f deploy/Dockerfile -t tailwatch:0.8.0 .
# The launcher's training needs a whole JDK.
FROM eclipse-temurin:25-jdk
COPY bin /opt/tailwatch/bin
COPY conf /opt/tailwatch/conf
COPY lib /opt/tailwatch/lib
COPY THIRD-PARTY.txt /opt/tailwatch/THIRD-PARTY.txt
RUN ["/opt/tailwatch/bin/tailwatch", "--train"]
USER 10001:10001
EXPOSE 7400 7401
ENTRYPOINT ["/opt/tailwatch/bin/tailwatch"]

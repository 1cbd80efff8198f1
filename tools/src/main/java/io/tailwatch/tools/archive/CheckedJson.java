package io.tailwatch.tools.archive;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A small JSON file with a format and a checksum. The checksum is of its values, so the layout may change. */
final class CheckedJson {
    private static final String CHECKSUM = "checksum";

    private CheckedJson() {}

    static void write(Path file, int format, Object value) throws IOException {
        ObjectNode fields = Json.MAPPER.<ObjectNode>valueToTree(value).put("format", format);
        DurableFiles.replace(file, Json.write(fields.put(CHECKSUM, checksumOf(fields))));
    }

    /** Empty if it is damaged. Formats before the newest have no checksum. */
    static <T> Optional<T> read(Path file, int newest, Class<T> type) throws IOException {
        return read(file, newest, newest, type);
    }

    static <T> Optional<T> read(Path file, int firstWithAChecksum, int newest, Class<T> type) throws IOException {
        try {
            if (!(Json.MAPPER.readTree(Files.readAllBytes(file)) instanceof ObjectNode fields)) {
                return Optional.empty();
            }
            JsonNode stated = fields.remove(CHECKSUM);
            int format = fields.path("format").asInt();
            if (stated == null
                    ? format >= firstWithAChecksum && format <= newest
                    : !stated.asText().equals(checksumOf(fields))) {
                return Optional.empty();
            }
            ArchiveFolder.requireFormat(file, format, newest);
            return Optional.of(Json.MAPPER.treeToValue(fields, type));
        } catch (JacksonException | CharConversionException _) {
            return Optional.empty();
        }
    }

    private static String checksumOf(ObjectNode fields) {
        CRC32C crc = new CRC32C();
        crc.update(Json.write(fields));
        return HexFormat.of().toHexDigits((int) crc.getValue());
    }
}

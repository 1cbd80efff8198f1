package io.tailwatch.roads.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
    private static final List<String> ROWS = List.of("1 48.5 123", "2 -3.0 70");

    private final Path file;

    CsvTableTest(@TempDir Path folder) {
        file = folder.resolve("table.csv");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,lat,length_m\n1,48.5,12.3\n2,-3,7\n",
                "\uFEFFid,lat,length_m\r\n1,48.5,12.3\r\n2,-3,7",
                "Length_M, ID ,note,LAT\n12.3,1,\"a,b;c\nd\",48.5\n 7 ,2.0,,-3\n",
                "\n,,\nid,lat,length_m\n\n1,48.5,12.3\n,,\n  \n2,-3,7,,\n\n",
                "id;lat;length_m\n1;48,5;12,25\n;;\n2;-3;7\n",
                ";;\nid;lat;length_m;a, b, c, d, e\n1;48.5;12.3;\n2;-3;7;\n",
                "\"id\";\"lat\";\"length_m\"\n\"1\";\"48,5\";\"12,3\"\n2;-3;7\n",
                "sep=,\r\nid,lat,length_m\r\n1,48.5,12.3\r\n2,-3,7",
                "\uFEFF\"SEP=;\"\nid;lat;length_m\n1;48,5;12,3\n2;-3;7",
                "sep=,\r\n\uFEFFid,lat,length_m\r\n1,48.5,12.3\r\n2,-3,7",
                "sep=;\n\uFEFF\"id\";\"lat\";\"length_m\"\n1;48,5;12,3\n2;-3;7",
                "\uFEFF\uFEFFid, \"lat\",length_m\u00A0\u200B\n1,48.5,12.3\n2,-3,7",
                "ï»¿id,lat,length_m\n1,48.5,12.3\n2,-3,7",
                "ï..id,lat,length_m\n1,48.5,12.3\n2,-3,7",
                "X.U.FEFF.id,lat,length_m\n1,48.5,12.3\n2,-3,7",
                "X...id,lat,length_m\n1,48.5,12.3\n2,-3,7",
                ",X...id,lat,length_m\n0,1,48.5,12.3\n1,2,-3,7",
                "\"\",\"ï..id\",\"lat\",\"length_m\"\n\"1\",1,48.5,12.3\n\"2\",2,-3,7",
                "\"\",\"X\",\"X.U.FEFF.id\",\"lat\",\"length_m\"\n\"1\",1,1,48.5,12.3\n\"2\",2,2,-3,7",
                ",Ôªøid,lat,length_m\n0,1,48.5,12.3\n1,2,-3,7",
                "?id,lat,length_m\n1,48.5,12.3\n2,-3,7",
                "?\"id\",lat,length_m\n1,48.5,12.3\n2,-3,7",
                "Ôªøid,lat,length_m\n1,48.5,12.3\n2,-3,7",
                "ï..id,lat,length_m,id\n8,48.5,12.3,1\n9,-3,7,2",
                "id,lat,length_m\n1,48.5,12.3\n\uFEFF\"ID\",lat,length_m\n2,-3,7\nid,lat,length_m",
                "id,lat,length_m\n1,48.5,12.3,\n2,-3,7,",
                "id,lat,length_m,note\n1,48.5,12.3,lat,\n2,-3,7,id,",
                "sep=|\nid|lat|length_m\n1|48.5|12.3\n2|-3|7",
                "sep=\t\t\t\nid\tlat\tlength_m\n1\t48.5\t12.3\n2\t-3\t7",
                "id\tlat\tlength_m\r1\t48.5\t12.3\r2\t-3\t7\r"
            })
    void readsEveryDialectAlike(String text) throws IOException {
        Files.writeString(file, text);
        assertThat(read()).isEqualTo(ROWS);
    }

    @ParameterizedTest
    @CsvSource({"'旧oneway,id', GBK", "'id,旧oneway', GBK", "'id,旧oneway', US-ASCII"})
    void aNameThatCannotBeDecodedIsNotTakenForItsEnd(String header, String charset) throws IOException {
        Files.write(file, header.getBytes(Charset.forName(charset)));
        try (CsvTable table = CsvTable.open(file)) {
            assertThat(table.has("oneway")).isFalse();
        }
    }

    @Test
    void readsUtf16AndIgnoresLatin1InOtherColumns() throws IOException {
        String text = "id,lat,length_m,name\n1,48.5,12.3,Café\n2,-3,7,Straße\n";
        Files.writeString(file, text, StandardCharsets.UTF_16);
        assertThat(read()).isEqualTo(ROWS);
        Files.writeString(file, text, StandardCharsets.ISO_8859_1);
        assertThat(read()).isEqualTo(ROWS);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "id,length_m/1,2 | line 1: no column is named lat",
                "id,lat,LAT,length_m/ | line 1: two columns are named lat",
                "id,lat,length_m//1,48,5,12.3 | line 3: 4 fields, but the header has 3",
                "id,lat,length_m/1,48 | line 2: 2 fields, but the header has 3",
                "id,lat,length_m/1.2E+15,48,1 | line 2: id is \"1.2E+15\", but must be a whole number",
                "id,lat,length_m/-1,48,1 | line 2: id is \"-1\"",
                "id,lat,length_m/1,,1 | line 2: lat is empty",
                "id,lat,length_m/1,NaN,1 | line 2: lat is \"NaN\"",
                "id,lat,length_m/1,48d,1 | line 2: lat is \"48d\"",
                "id,lat,length_m/1,91,1 | line 2: lat is \"91\"",
                "id,lat,length_m/1,48,\"1,234\" | line 2: length_m is \"1,234\"",
                "id;lat;length_m/1;48;12,5/2;48;1.234 | line 3: length_m is \"1.234\"",
                "id,lat,length_m,note/1,48,1,x/2,48,1,\"open/3,48,1,x | line 3: cannot be read as CSV",
                "id,lat,length_m/1,48,1/lat,id,length_m/2,48,1 | line 3: a second header",
                "id,lat,length_m/1,48,1/key,lat,metres/2,48,1 | line 3: a second header",
                "id,lat,length_m/1,48,1/Breite,Nr,Meter/48,2,1 | line 3: a second header",
                "id,lat,length_m/1,48,1/id;lat;length_m/2;48;1 | line 3: a second header",
                "id,lat,length_m/1,48,1lat,id,length_m/2,48,1 | line 2: a second header",
                "id,lat,length_m,note/1,7,48,1,/2,8,48,1, | line 2: every row from here has one field more",
                "id;lat;length_m;note/0;7;48;1; | line 2: every row from here has one field more",
                "id,lat,length_m,note/1,48,1,x/id,lat,length_m,note/2,8,48,1, | line 4: every row from here",
                "id,lat,length_m,note/1,700,48,1, | perhaps a row name",
                "/ | the file is empty"
            })
    void namesTheFileLineAndCause(String lines, String message) throws IOException {
        Files.writeString(file, lines.replace('/', '\n'));
        assertThatThrownBy(this::read)
                .isInstanceOf(BadInputException.class)
                .hasMessageStartingWith(file.toString())
                .hasMessageContaining(message);
    }

    @Test
    void saysWhenThereIsNoFile() throws IOException {
        assertThatThrownBy(this::read).hasMessage(file + ": no such file");
        Files.createDirectory(file);
        assertThatThrownBy(this::read).isInstanceOf(BadInputException.class);
    }

    private List<String> read() {
        try (CsvTable table = CsvTable.open(file)) {
            int id = table.column("id");
            int lat = table.column("lat");
            int length = table.column("length_m");
            table.expectNumbersIn(id, lat, length);
            List<String> rows = new ArrayList<>();
            while (table.next()) {
                rows.add(table.integer(id, 0, Long.MAX_VALUE) + " " + table.decimal(lat, -90, 90) + " "
                        + table.decimetres(length));
            }
            return rows;
        }
    }
}

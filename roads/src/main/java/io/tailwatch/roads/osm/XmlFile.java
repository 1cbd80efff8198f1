package io.tailwatch.roads.osm;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.csv.PackedFiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/** One pass over an OpenStreetMap XML file, as the API, Overpass, JOSM and osmium write it. */
final class XmlFile extends DefaultHandler {
    private final OsmVisitor visitor;
    private final Map<String, String> tags = new HashMap<>();
    private final LongArrayList nodeIds = new LongArrayList();
    private @Nullable Locator locator;
    private boolean begun;
    private boolean deleted;
    private long nodeId;
    private String lastObject = "";

    private XmlFile(OsmVisitor visitor) {
        this.visitor = visitor;
    }

    static void read(Path file, OsmVisitor visitor) {
        try (InputStream bytes = PackedFiles.open(file)) {
            SAXParserFactory parsers = SAXParserFactory.newDefaultInstance();
            parsers.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            var parser = parsers.newSAXParser();
            // Without a DTD there are only the five built-in entities, of which a city's names hold very many.
            parser.setProperty("jdk.xml.totalEntitySizeLimit", "0");
            parser.setProperty("jdk.xml.maxGeneralEntitySizeLimit", "0");
            parser.parse(bytes, new XmlFile(visitor));
        } catch (SAXParseException e) {
            throw new BadInputException(file + ", line " + e.getLineNumber() + ": " + e.getMessage(), e);
        } catch (IOException | SAXException | ParserConfigurationException e) {
            throw new BadInputException(file + ": cannot be read as OpenStreetMap XML: " + PackedFiles.cause(e), e);
        }
    }

    @Override
    public void setDocumentLocator(Locator locator) {
        this.locator = locator;
    }

    @Override
    public void startElement(String uri, String local, String name, Attributes values) throws SAXParseException {
        if (!begun && !name.equals("osm")) {
            throw new SAXParseException("this is <" + name + ">, but an OpenStreetMap file is <osm>", locator);
        }
        begun = true;
        try {
            switch (name) {
                case "node" -> {
                    startObject(name, values);
                    nodeId = Long.parseLong(values.getValue("id"));
                    locate(values.getValue("id"), values);
                }
                case "way" -> startObject(name, values);
                case "nd" -> {
                    // The outline of a relation has points with no ids.
                    if (values.getValue("ref") != null) {
                        nodeIds.add(Long.parseLong(values.getValue("ref")));
                        locate(values.getValue("ref"), values);
                    }
                }
                case "tag" -> tags.put(values.getValue("k"), Objects.toString(values.getValue("v"), ""));
                case "remark" ->
                    throw new SAXParseException("Overpass left a remark, so the file may be cut short", locator);
                default -> {}
            }
        } catch (NumberFormatException e) {
            throw new SAXParseException("<" + name + "> lacks a number: " + e.getMessage(), locator);
        }
    }

    private void startObject(String name, Attributes values) throws SAXParseException {
        String object = name + " " + values.getValue("id") + " ";
        String version = object + values.getValue("version");
        if (lastObject.startsWith(object) && !lastObject.equals(version)) {
            throw new SAXParseException("two versions of " + object + "make this a history file", locator);
        }
        lastObject = version;
        deleted = "delete".equals(values.getValue("action")) || "false".equals(values.getValue("visible"));
        tags.clear();
        nodeIds.clear();
    }

    private void locate(String id, Attributes values) {
        String lat = values.getValue("lat");
        if (lat != null && !deleted) {
            String lon = Objects.toString(values.getValue("lon"), "");
            visitor.node(Long.parseLong(id), Double.parseDouble(lat), Double.parseDouble(lon));
        }
    }

    @Override
    public void endElement(String uri, String local, String name) {
        if (name.equals("way") && !deleted) {
            visitor.way(tags, nodeIds.toLongArray());
        } else if (name.equals("node") && !deleted && !tags.isEmpty()) {
            visitor.nodeTags(nodeId, tags);
        }
    }
}

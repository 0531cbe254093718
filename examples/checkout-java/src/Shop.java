import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/** The data and the prices of ../../checkout/README.md, as ordinary objects. */
final class Shop {
    record Venue(String name, int feeCents) {}

    record Offer(Venue venue, int priceCents, long version, long[] seal, String terms, AtomicLong sold) {}

    record Sale(long totalCents, long digest, List<Long> versions, String venue) {}

    private record Show(long first, long size) {
        /** Returns the number of one of its offers, for any unsigned number. */
        long pick(long draw) {
            return first + Long.remainderUnsigned(draw, size);
        }
    }

    private final Settings settings;
    private final Map<String, Offer> bySku = new HashMap<>();

    Shop(Settings settings) {
        this.settings = settings;
        var venues = new Venue[64];
        for (int i = 0; i < venues.length; i++) {
            venues[i] = new Venue("Hall " + i, 100 + 25 * i);
        }
        var prose = new Prose();
        for (long n = 0; n < settings.offers; n++) {
            Show show = showOf(n);
            long i = show.pick((n - show.first) * 1_000_003); // a large prime visits every offer of a show once, and scatters neighbours
            long version = versionOf(i), base = base(version, i);
            var seal = new long[settings.sealWords];
            for (int j = 0; j < seal.length; j++) {
                seal[j] = mix(base + j);
            }
            String terms = prose.write(Settings.DETAIL_BYTES - 8 * seal.length, (int) base);
            int price = 1500 + (int) Long.remainderUnsigned(base, 18500);
            bySku.put(sku(i), new Offer(venues[(int) ((base >>> 32) % 64)], price, version, seal, terms, new AtomicLong()));
        }
    }

    private long base(long version, long i) {
        return mix(mix(mix(settings.seed) ^ version) ^ i);
    }

    /** Finds the latest version that changed an offer. */
    private long versionOf(long i) {
        long version = settings.version;
        for (int n = settings.changes.length - 1; n >= 0; n--, version--) {
            if (Long.remainderUnsigned(mix(base(version, i) - 1), 1_000_000) < settings.changes[n]) {
                break;
            }
        }
        return version;
    }

    static long mix(long x) {
        x += 0x9e3779b97f4a7c15L;
        x = (x ^ x >>> 30) * 0xbf58476d1ce4e5b9L;
        x = (x ^ x >>> 27) * 0x94d049bb133111ebL;
        return x ^ x >>> 31;
    }

    private static String sku(long i) {
        return "LARK-" + i;
    }

    private Show showOf(long i) {
        long first = i - i % settings.showOffers;
        return new Show(first, Math.min(settings.showOffers, settings.offers - first));
    }

    private Offer find(long i) {
        return bySku.get(sku(i));
    }

    Sale sell(long key, int quantity) {
        var versions = new ArrayList<Long>();
        long asked = Long.remainderUnsigned(key, settings.offers), state = mix(key), totalCents = 0;
        Show show = showOf(asked);
        for (long i = asked; versions.size() < settings.lookups; i = show.pick(state)) {
            Offer offer = find(i);
            totalCents += (long) (offer.priceCents + offer.venue.feeCents) * quantity;
            versions.add(offer.version);
            state = mix(state ^ offer.seal[(int) Long.remainderUnsigned(state, settings.randomWords)]);
        }
        long digest = state;
        for (int n = 0; n < settings.writes; n++) {
            state = mix(state);
            find(show.pick(state)).sold.addAndGet(quantity);
        }
        return new Sale(totalCents, digest, versions, find(asked).venue.name);
    }

    /** Takes a line of an offer's number and its new price in cents. No buyer is served meanwhile. */
    void reprice(String line) {
        String[] words = line.strip().split(" ");
        Offer old = words.length == 2 ? find(Long.parseLong(words[0])) : null;
        if (old == null) {
            throw new IllegalArgumentException("\"%.40s\" is not an offer below %d, a space and a price in cents".formatted(line, settings.offers));
        }
        bySku.put(sku(Long.parseLong(words[0])), new Offer(old.venue, Integer.parseUnsignedInt(words[1]), old.version, old.seal, old.terms, old.sold));
    }

    /** Reads the offers from the first up to the end. */
    long checksum(long first, long end) {
        var sum = new CRC32C();
        var bytes = ByteBuffer.allocate(2 * Settings.DETAIL_BYTES);
        for (long i = first; i < end; i++) {
            Offer offer = find(i);
            bytes.clear().putInt(offer.venue.feeCents).putInt(offer.priceCents).putLong(offer.version);
            for (long word : offer.seal) {
                bytes.putLong(word);
            }
            sum.update(bytes.put((offer.venue.name + offer.terms).getBytes(StandardCharsets.ISO_8859_1)).flip());
        }
        return sum.getValue();
    }

    /** Makes up text that compresses about as well as prose. */
    private static final class Prose {
        private final String[] words = new String[1024];
        private final StringBuilder text = new StringBuilder();

        Prose() {
            for (int i = 0; i < words.length; i++) {
                text.setLength(0);
                for (int j = 0; j < 4 + i % 4; j++) {
                    text.append((char) ('a' + Long.remainderUnsigned(mix(8 * i + j), 26)));
                }
                words[i] = text + " ";
            }
        }

        String write(int length, int state) {
            for (text.setLength(0); text.length() < length; ) {
                state = state * 1664525 + 1013904223;
                text.append(words[state >>> 22]);
            }
            return text.substring(0, length);
        }
    }
}

package org.lineside;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/**
 * Where settings come from: a TOML file, then the {@code LINESIDE_*} variables, then {@link #with}. They are read and
 * checked when a publisher or subscriber is opened. A {@code Config} is immutable.
 */
public final class Config {
    /** Null for the usual one. */
    final String file;
    /** Keys and values in turn. */
    final String[] settings;

    private Config(String file, String... settings) {
        this.file = file;
        this.settings = settings;
    }

    /** {@return the settings of the file that {@code LINESIDE_CONFIG} names, or else of {@code /etc/lineside.toml}} */
    public static Config usual() {
        return new Config(null);
    }

    /**
     * {@return the settings of another file}
     *
     * @param file is read in place of the usual one
     */
    public static Config from(Path file) {
        return new Config(file.toString());
    }

    /**
     * {@return these settings, with one changed}
     *
     * @param key such as {@code "window"}
     * @param value such as {@code "30s"}
     */
    public Config with(String key, String value) {
        String[] more = Arrays.copyOf(settings, settings.length + 2);
        more[settings.length] = Objects.requireNonNull(key);
        more[settings.length + 1] = Objects.requireNonNull(value);
        return new Config(file, more);
    }
}

/** A publish/subscribe bus on reliable IP multicast. */
module org.lineside {
    exports org.lineside;
}

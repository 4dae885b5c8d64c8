//! The operator's commands, on private networks where things are really broken.

mod blackouts;
mod dissector;
mod doctor;
mod files;
mod formats;
mod freshness;
mod full_links;
mod host_limits;
mod left_out;
mod logs;
mod members;
mod networks;
mod outputs;
mod own_link;
mod own_queue;
mod pub_sub;
mod recordings;
mod rights;
mod routing;
mod shell;
mod stat;
mod state;
mod stops;
mod top;
mod two_lans;
mod unfound_peers;

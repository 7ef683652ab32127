/** What the engine is handed: network, storage, threads and the control group. A node and the simulator each provide them. */
package idem.engine.ports;

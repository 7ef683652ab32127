package idem.oasis;

import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.Wiring;
import idem.oasis.tables.Folder;
import java.util.List;

/** Takes one of three kinds of folder, which {@code docs/oasis.md} describes. */
public final class Oasis implements Program {
    /** These tables describe the others, went into making them, or are results or logs. Some are read only where they are needed. */
    private static final String HARMLESS = "settings|(.*/)?(expected|output)/.*|(log|(\\d+\\.)?work)/.*|(.*/)?("
            + "(intensity_bin|areaperil|area_peril|vulnerability)_dict|quantile|returnperiods|correlations|fm_xref|fm_profile"
            + "|(gul|fm|ri|rl)summaryxref|(gul|fm)_summary_map|\\w+_summary-info|account|location|ri_info|ri_scope"
            + "|keys|keys-errors|gul_errors_map|fm_structure_info|model_version)";

    @Override
    public void wire(Wiring wiring) {
        List<String> files = wiring.input().files();
        boolean means = files.stream().anyMatch(file -> file.startsWith(MeanRun.PORTFOLIO));
        Folder folder = new Folder(wiring.input(), !means);
        OtherSettings.refuseOptions(folder, files);
        if (means) {
            MeanRun.wire(wiring, folder, HARMLESS);
        } else if (folder.has(GivenLossRun.LOSSES)) {
            GivenLossRun.wire(wiring, folder, HARMLESS);
        } else if (files.stream().anyMatch(file -> file.startsWith(ModelRun.PORTFOLIO))) {
            new ModelRun(wiring, folder).wire(HARMLESS);
        } else {
            throw new InvalidInputException(
                    ModelRun.PORTFOLIO,
                    "there is no such folder; give --input one that has static/ and input/, as docs/oasis.md describes");
        }
    }
}
